# Sharing two cores

## The problem

At 48,000 effects/s on machine B a node used 1.4 of its 2 cores, and yet the p50 wait was 22 ms and the p99 69 to 82.
Queueing at 70% load explains a few milliseconds. Single runs with one suspect taken away, 12 s each:

| | p50 ms | p99 ms |
| --- | --: | --: |
| As it was | 22 | 69 |
| No collections | 26 | 115 |
| Data in memory | 11 | 55 |
| Six Go processors | 20 | 100 |
| All three | 14 | 44 |

No one cause, then. (The runs without collections paid for touching 4 GiB of new memory.) An execution trace said more than the
profile had. The goroutines that send to peers were runnable, and not running, 45% of the time. And 4 s of one node held 164,000
turns of the goroutine that reads HTTP/2 frames.

All the comparisons below are on B, while other work ran on its other cores. Eight runs of one build at 60,000/s had p99s from
40 to 50 ms, so smaller differences mean nothing.

## Fewer hops: an upgraded connection (12c2bd1)

Go's HTTP/2 server takes each frame through a reader, the connection's goroutine and a pipe, answers it with a window update, and
starts a goroutine for each flush. The Go SDK now upgrades an HTTP/1.1 connection, and speaks Connect's streaming protocol on that.
The server shows Connect an ordinary request, so keys, limits and errors have no second path.

| At 48,000/s | p50 ms | p99 ms | CPU µs an effect |
| --- | --: | --: | --: |
| HTTP/2 (439180f) | 22 and 24 | 69 and 82 | 92 and 93 |
| Upgraded | 13 | 48 | 84 |

HTTP/2 stays for the other SDKs and for gRPC. A review found that a *unary* call could ask for the upgrade too, and so lose its
deadlines; only the stream may now.

## The network is polled last

Go polls sockets when a processor has nothing else to run, or else every 10 ms. The loop takes one of two processors. So whenever
anything long takes the other, each of a request's dozen hops can cost 10 ms. That explained two things.

**Compactions.** In three minutes at 60,000/s the p50 stayed near 17 ms, but from the 25th second on most five-second p99s were
60 to 140. Pebble's goroutines never wait for anything. With a sleep after each 0.3 ms of writing a file (6096851), they were 32 to 64
over a minute.

**Collections.** At five times the peak a mark lasts 0.7 s, on a quarter of each processor. `Gosched` does not cause a poll,
since the caller stays runnable. A sleep does, but an idle processor rounds it up to a millisecond. So a busy loop now waits for
a pipe that a new goroutine writes to: only a poll can end that wait, and it ends at once (6d40e4c).

With that, followers apply only in the loop's spare moments, for up to a second (a513bb6). Ranges are of five-second periods,
from the 40th second on:

| Five times the peak | p50 ms | p99 ms |
| --- | --- | --- |
| Neither | 41 to 48 | 150 to 159 |
| Followers yield | 31 to 42 | 104 to 233 |
| Followers yield, and the loop lets the network be polled | 17 to 24 | 43 to 54, and 190 once |

A later run showed a collection in the generator itself at the time of the 190. At 66,000/s with few live attempts, neither change shows above the noise.

## Rounds

Proposing in rounds ([scale.md](scale.md)) saves packets in a large cluster. On three nodes at 60,000/s it raised the p50
from 15 to 21 ms and saved no CPU, since batches were large already. So a round now also begins once 96 writes have gathered.
At 66,000/s, in two pairs of runs, the p50 went from 23 to 16 and from 25-57 to 24-33.

## Tried and dropped

These were switches in throwaway builds, and have no commit.

| At 60,000/s | p50 ms | p99 ms, by five seconds |
| --- | --- | --- |
| As it was | 15 to 18 | 40 to 61 |
| Giving up the processor before each sync, through the runtime's private entry point | 20 to 29 | 57 to 89 |
| `Gosched` after each pass | 17 to 18 | 38 to 56 |
| Both | 15 to 16 | 37 to 48 |
| Three Go processors, over a minute with compactions | 12 to 22 | 37 to 81 |

I was sure that a sync holding its processor was the main cause, and it was not. Direct I/O, in a test of the disk alone, saved
a tenth of a sync's time for one writer and nothing for three. Profile-guided compilation, tried a second time, again saved no CPU.

## One caller

One caller waits 1.8 ms for an effect on B, twice the 0.89 ms of three bare replicated syncs. In a trace of one write, the sync took
300 µs, the client and its two wake-ups 100 to 130, and the leader's own steps about 120. With one Go processor a node has no
hand-offs between threads, and the wait was still 1.6 ms. The bare test runs in one process, and answers when *any* two have synced,
where our leader must be one of them. I found no design that would reach 1.5 times, short of spinning on the sockets.
