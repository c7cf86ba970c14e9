# Few wake-ups

At 6,000 effects/s from 2,000 workers with TLS, an effect cost about 600 µs on three nodes, against 80 in large batches. It woke 25 goroutines
and made 25 system calls. A round began as soon as the last had ended, so every saving turned into more and smaller rounds.

**About the figures.** Mine come from a shared virtual machine with a load of 40 to 150 on 32 cores, on which everything took two to three times its
usual CPU, and 6,000 effects/s filled the nodes whatever the code. Counts can be trusted, and so can pairs run in turn, to within a fifth.
**I never measured a quiet machine,** so this entry does not show that the goal of 250 µs is met.

## What earlier prototypes had found

They were thrown away, and had none of the door's limits.

| Tried | Found |
| --- | --- |
| A request and its answer on 2,000 connections | 51 µs with two goroutines for each, 49 with one, 24 with one epoll loop. TLS adds 3 to 10. |
| Only the clients in an epoll set | Calm p99 from 78-109 ms to 29-39, and little CPU |
| The shard's thread does all the I/O, on a beat of 2.9 ms | 666 to 329 µs; 368 with the sync on its lane. The beat doubled calm waits, and makes a lone caller wait. |
| A round when the last sync ends, 1 ms after the previous at the least | A tenth more CPU than the beat, at half its wait |
| `quiet_ms` on answers | With 2,000 pollers, from 2.8 keep-alives an effect to 0.14 |
| Handshakes on goroutines; paced; under SCHED_IDLE; one at a time | p99 after a loss 11-101 ms; p99.9 500; p99.9 553; p99 4-6 and p99.9 140-180 |
| X25519 without ML-KEM | 211-282 µs against 316-398. Not worth giving up the hybrid exchange. |
| A new wire format, a beat on the old goroutines, pinning the loop, every read and write on the loop | No gain |

## A library, or x/sys/unix

An echo of 200 bytes on 2,000 connections at 9,000/s, without TLS. The server's CPU for a message, in two runs:

| | µs |
| --- | --- |
| A goroutine for each connection | 78, 70 |
| gnet 2.9.7 | 66, 60 |
| Package `socket`, reading at once | 48, 48 |
| The same, reading once a millisecond | 26, 29 |

So epoll alone gains a third, and reading in rounds as much again. gnet owns its loop, so it can neither be paced nor run on a shard, and it has no TLS.
nbio has TLS through its own copy of `crypto/tls`, and I did not measure it. `socket` keeps the standard `crypto/tls`, which resumes a record after a timeout.

## Who reads

A shard that does all the I/O has three faults: large messages take its time, a stuck shard makes the node deaf and mute, and the second core idles just when a survivor needs it.
So each set of sockets has a goroutine of its own, and a shard only stands in for that while it has time to spare.

- The shard leaves its sets above 80% busy, and returns below 35%. In a long pass the goroutine takes over unasked. For peers that is within 6 ms, since the patience
  of [suspicion](suspicion.md) is three times the worst round trip, and its floor is 30 ms. My first version took 12 ms, which could have slowed takeovers.
- A read of 32 KiB, a message of results of over 16 KiB, and more than 16 clients to answer all go to goroutines. So batches use the other core as before.
- Small envelopes are written by whoever sends them. The peer's goroutine takes what the socket does not.
- With several shards, each has some of the clients, and none reads the peers: the others would wait for its passes.
- The log's sync stays on its lane. Linux's asynchronous sync needs the write to be made first, and that can block when the disk hangs.

Variants were switched every 4 s within one run, at 1,500 effects/s on a memory file system, with the gap of 1 ms forced. The switches were not committed. For one effect, in two passes:

| | µs | Switches | System calls | Syncs |
| --- | --- | --- | --- | --- |
| No gap between rounds | 2,202 | 22 | 126 | 5.1 |
| The gap | 1,944; 2,040 | 18; 19 | 91; 90 | 2.9; 3.1 |
| **And followers' entries wait for the round's sync** (kept) | 1,872; 1,821 | 21; 20 | 89; 79 | 2.1; 2.0 |
| And peers are not read between rounds | 1,913; 1,826 | 16; 15 | 74; 65 | 1.9; 1.7 |
| That, with clients on their goroutine | 1,916 | 21 | 95 | 2.1 |
| That, with peers on theirs too | 2,180 | 20 | 104 | 2.0 |
| Peers not read between rounds, and the shard sleeps in `ppoll` | 1,464; 1,528 | 10; 9 | 58; 50 | 2.0; 1.6 |

Leaving peers unread saved no CPU, and added 1 to 3 ms to a step. `ppoll` saved a fifth at this low rate and nothing at 6,000/s. It keeps one of Go's processors
until the runtime's monitor takes it back, which can be 10 ms, so the shard waits in Go's poller, on an epoll of its own with a timerfd.

## Rounds

The gap grows by 200 µs for each call beyond the first in recent rounds, up to 1 ms. Closed loops pay for it. Against the commit before, on a memory file system:

| Callers | Before, effects/s | First version: 300 µs a call, and followers always wait | Kept: 200 µs, and they wait only at the full gap |
| --- | --- | --- | --- |
| 1 | 520, 486, 414 | 469, 502, 458 | Not run: a lone caller has no gap in either |
| 8 | 3,167; 3,567; 2,820; and later 3,031; 2,833 | 2,357; 2,192; 2,062 | 2,529; 2,411 |
| 32 | 6,100; 6,543 | | 4,922; 5,114 |
| 6,000, nodes of 2 cores; of 4 | 30,124; 56,876 | 27,658; 56,230 | |

A shard cannot tell 32 callers who wait from a fleet that does not. A slower disk should hide the gap, but I did not measure that.

## The whole change

The fleet at 3,600 effects/s on the real disk, before and after, in turn: 1,146 and 1,055 µs an effect, and a p99 of 130 and 42 ms. The generator's own CPU also fell by a seventh
between those runs, **so the saving in CPU is within the noise.** I had expected it to halve. With full nodes at 6,000/s, threads switched 1.2 to 1.6 times an effect where they had 4.5,
with 16 system calls where there were 23. An idle stream with TLS takes 10 KB in place of 40, and no goroutine.

## Handshakes and the storm

A turn lasts from a whole hello until the answer is ready, so it never waits for a client. When 1,195 workers were replaced, each survivor made about 600 handshakes in 0.4 s, at 8% of its CPU,
and the sampled ones mostly waited under 30 ms for a turn. I had guessed that yielding within the turn would starve them. One survivor yielded and one did not, and they were as fast.

Keep-alives took another 8% in that second. A retry that waited on a stream made every later answer there be followed by one. Now an operation that has been slow once
no longer keeps `quiet_ms` off answers, which left 5%.

A sleeping shard is woken by Go's poller, which runs only when a processor has nothing else to do. `Gosched` between handshakes leaves the next one runnable, so it starves the poller.
A stand-in for a shard, which works for 0.4 ms and sleeps for 0.6, woke this late while 700 clients connected to its two cores. Four runs each:

| | p99 late, ms | Late in all, ms | The 700 took, ms |
| --- | --- | --- | --- |
| `Gosched` | 7.4-8.9 | 171-209 | 448-574 |
| **A poll between handshakes** (kept) | 3.5-6.0 | 218-225 | 551-593 |
| `Gosched`, with `GOMAXPROCS=4` | 4.2-6.2 | 129-162 | 453-557 |
| A poll, with `GOMAXPROCS=4` | 2.7-4.4 | 113-126 | 496-558 |

Whole runs at half the fleet's rate could not tell these apart: the storm's worst second had a p99 of 175 and 212 ms with `Gosched`, 239 and 449 with the poll, and 210 with four processors.
Spare processors look best, but they cost a tenth more CPU in those runs, and the collector would use them up against a container's quota. They deserve a trial on a quiet machine.
Six of those eight runs took the fixed timers' 430 ms to serve again, and the others 120 and 219. I guess that the delays of the fleet's start, 22 s earlier,
still kept suspicion off, but I did not check.

## Where the rest goes

Shares of the nodes' CPU at 6,000 effects/s, with full nodes on a memory file system:

| | % |
| --- | --: |
| Sending to clients, nearly all in the kernel. On loopback that includes the receiver's TCP. | 18 |
| Reading clients and peers: epoll 2, the system call 3, TLS 3, decoding and admitting 7, the rest 3 | 18 |
| The shard: routing, rules, Raft and folding | 33 |
| Sending to peers | 4 |
| Lanes | 5 |
| The collector | 8 |
| Go's scheduler and monitor | 5 |
| Unary requests and handshakes; keep-alives; the rest | 3; 2; 4 |

What is left at the door is paid for each message, so it falls only with fewer messages. On nodes with CPU to spare, Go's monitor took 11% and made two fifths of all switches: it wakes
every 20 µs for a while after a system call has blocked, as each sync does. I found no safe way round that.

[Encoded calls](encoded-calls.md) later changed both of the following. The door still had six quotas. Forwarded operations now count against them, but I did not merge them: each has a test and a documented limit, and one number cannot keep
large operations from crowding out small ones. Calls are not pooled, since envelopes and lists may hold one after its answer.
