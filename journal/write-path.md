# The path of a write

**Only eager rounds and the cap on retries were kept.** *Seats*, which pin three threads, and a log that starts its own next write made the median write faster, and the p99 worse.
They are in fd21c24d, and 887474f1 reverts it.

## The problem

The fleet's p99 was 30 ms in calm and 58 after a rack's loss, against a floor of 4 and 9. The goals were 10 and 20 ms, or 0.4 of 0.8.0's, and 15,000 effects a second within 50 ms.

An earlier prototype, on a Xeon whose sync took 0.2 ms, had made a write four times faster: 2.37 ms to 0.68 with a node down. It began rounds at once, pinned three threads, ran all others at nice 10, and patched Go and the Raft library.
It found that pinning alone gained nothing, that eager rounds with no limits gave a p99 of 142 ms, and that Raft's shortcuts saved 3% of the CPU. io_uring was slower than epoll for sockets, and than a thread for the log.
**I expected to repeat its gain, and did not.** Its nodes had CPU to spare. On the machines here, a node uses 1.3 of its 2 cores before any change.

## Method

A throwaway build stamped each Commit of the fleet at its client, and at every stage on its leader. Variants took turns by the second within one run, for 4 to 8 s each, with no collections unless they were forced.
So only figures of one run can be compared. The *quiet* machine is an EPYC virtual machine with Linux 6.18. The *shared* one has newer cores and Linux 7.3, and ran other work on other cores.
All three nodes used one disk. Workers dialled their leaders early, so few writes were forwarded. The builds, with every variant that lost, are in 5df504e2.

## Where the time goes

These are a Commit's mean ms. "Before" is 0.8.0's rounds and threads in the same build, and "after" has the seats.

| Stage | Quiet, calm: before, after | Quiet, a node down | Shared, calm | Shared, a node down |
| --- | --- | --- | --- | --- |
| Sent, until read | 0.50, 0.36 | 0.69, 0.55 | 0.43, 0.13 | 0.55, 0.23 |
| The shard's inbox | 0.22, 0.27 | 0.36, 0.39 | 0.14, 0.12 | 0.24, 0.20 |
| Waiting for a round | 0.81, 0.41 | 1.05, 0.72 | 0.64, 0.08 | 0.90, 0.42 |
| The leader's sync, and the one before | 0.98, 0.90 | 1.25, 1.02 | 0.73, 0.58 | 0.89, 0.63 |
| The follower, beyond that | 0.65, 0.61 | 1.43, 1.27 | 0.42, 0.27 | 0.97, 0.68 |
| The outbox, and the client | 0.55, 0.48 | 0.78, 0.73 | 0.40, 0.22 | 0.53, 0.37 |
| **In all** | **3.71, 3.03** | **5.56, 4.68** | **2.76, 1.40** | **4.08, 2.53** |
| Its p99 | 7.5, 6.9 | 13.7, 10.0 | 5.8, 4.1 | 9.1, 5.7 |
| One sync | 0.44, 0.42 | 0.53, 0.45 | 0.33, 0.27 | 0.39, 0.30 |
| A node's cores in use, of 2 | 1.29, 1.56 | 1.41, 1.64 | 1.22, 1.42 | 1.32, 1.53 |
| Threads that wait for a core, on average | 0.82, 1.04 | 0.97, 0.95 | 0.75, 0.89 | 0.82, 0.93 |

**The nodes are busy, and do not mostly wait.** One profile on the shared machine, with eager rounds and seats, divides a node's CPU like this:

| Work | % |
| --- | --: |
| The shard: judging, Raft, applying, routing and following | 27 |
| The shard: sending to peers, and reading them | 21 |
| Clients: sending, reading, TLS and decoding | 17 |
| The log | 14 |
| Going to sleep and waking, in those three threads | 12 |
| Go's scheduler and monitor, keep-alives and the rest | 9 |

Across all rows, 29% is switching threads and waking other cores. A node switches 19,000 times a second, at about 20 µs each.

**The slowest 1% have two causes.** In one whole run, a Commit's p99 was 4 to 7 ms in a calm second and 8 to 20 with a node down. It was 17 to 53 in each second with a collection.
It was 67 in the second in which 17,000 retries and 900 new workers arrive, and 20 to 35 for four seconds after. That first second alone has 3% of the effects.

## Each change alone

These are a Commit's median ms, in calm and with a node down.

| Change | Quiet | Shared |
| --- | --- | --- |
| No gap and no gathering; a round still waits for the log. This is c0fa99ee. | 3.86 to 3.47; 4.18 to 3.73 | 4.06 to 3.40; not measured |
| **The lane starts its next write itself,** and rounds do not wait for it | 2.95 to 2.80; 5.77 to 4.40 | 1.80 to 1.34; 3.23 to 2.50 |
| **Seats,** beside that | 2.89 to 2.80; 5.40 to 4.40 | 1.69 to 1.34; 3.18 to 2.50 |
| Seats without it | 2.57 to 2.19; 3.73 to 3.74 | 3.40 to 2.61; not measured |
| The gap begins at 60% busy, not 40% | | 1.34 to 1.25; 2.50 to 2.37 |
| All of them, with a sync of 2.4 ms | 7.58 to 5.38; 9.67 to 6.59 | |

The prototype had no lane that starts its own writes. A write used to wait for the shard to notice that the last had ended, and then for the lane to wake. The lane and the seats need each other:
without a seat, the lane waits for a core after each write and each flush. The cap on retries is the prototype's, and **I did not measure it alone.**

Seats were only for a node with one shard and as many processors as cores. So a node under a quota, or with four cores, had 0.8.0's threads. They were left when the shard is saturated, while the collector marks, and when another program shares the shard's core.
A write still met an ordinary goroutine in those cases, and in an envelope of over 32 KiB.

## What lost

| Tried | Result |
| --- | --- |
| Short time slices with no pinning | 3.62 ms, against 3.34 with neither |
| The other threads at nice 10 | 2.92 against 2.98. It cannot be undone without a privilege, and they could starve. |
| One thread for the shard and all sockets | 3.49 against 2.98 in calm, and saturated with a node down |
| The lane on the shard's core | No clear difference |
| A shard that polls and never sleeps | 9% less in calm and 3% with a node down, for 0.2 cores |
| Acknowledgements wait for the pass's new entries, to share a packet | 2.13 against 2.19, and 4.01 against 3.74 with a node down |
| The lane yields every 7 ms, so that Go's monitor sleeps | Better in calm, worse with a node down, both within the noise |
| No `stat` beside each write | I blamed it for a third write to the disk, which a small test showed for the log's own file. But the node's is of another file. |

## Collections

Each node was made to collect every second, with one node down. A mark took 60 to 120 ms. These are a Commit's p99 in the median second, on the quiet machine, in three runs.

| While the collector marks | ms | With no collection |
| --- | --: | --: |
| 0.8.0: two processors, and no naps | 14 | 9 |
| Seats stay, with two processors; four | 107; 34 | |
| Four, the lane keeps its own through a sync, and the others are at nice 19 | 32 | |
| | | |
| Seats stay on locked threads, with the others at nice 19: four processors; five | 15; 17 | 7 |
| | | |
| 0.8.0 | 29 | 10 |
| Seats are left, with two processors | 31 | |
| That, begun by `runtime.GC`: two processors; three; four | 28; 33; 33 | |
| That with two, **and the shard counts as full** | 23 | |

A trace showed why seats lose. A seated goroutine that meets a lock loses its processor to a mark worker, and is then queued behind a napping seat for 10 ms. Niceness helps only with locked threads.
So the seats were left and rounds grew during a mark. I did not take `runtime.GC`, which repeats a collection that has just begun, so that pair was not timed as such.

## The result

**The goals are missed.** These are runs of `bench/fleet.sh` on the quiet machine. Each pair of columns took turns. The generator collected outside the windows in the first pair; the second did not record that.
Every audit was clean, and no healthy attempt was fenced. All but 0.8.0 also have this release's changes to the SDK and to replication.

| | Without seats, 425ea978 | With them, afa886d0 | 0.8.0 | **As kept** | Floor, one run |
| --- | --- | --- | --- | --- | --- |
| Calm median, ms | 11.4, 10.6, 10.8 | 9.4, 8.8, 8.9 | 11.5, 11.3, 12.2 | 9.8, 10.6, 10.0 | 1.8 |
| Calm p99 | 24, 24, 30 | 29, 32, 34 | 25, 24, 26 | 22, 25, 22 | 3.2 |
| Median after the loss | 18, 20, 17 | 14, 14, 24 | 19, 17, 20 | 18, 18, 18 | 1.8 |
| p99 after the loss | 72, 82, 62 | 52, 92, 120 | 65, 45, 87 | 76, 56, 56 | 4.0 |
| µs an effect | 613, 622, 617 | 675, 684, 690 | 597, 584, 602 | 606, 619, 616 | |

So what is kept takes an eighth off the calm median, and shows no gain after the loss. The first and fourth columns differ only in how pings are timed, so they show the noise.

**My mistake was to tune the median with the collector off.** The p99 is set by collections and by the retries' rush, and seats spend the CPU that those need. That is a guess: I did not trace their worse p99.
An earlier turn of seats against 0.8.0, on a host that withheld 100 s of CPU, showed nothing: 89, 455 and 176 ms after the loss, against 96, 89 and 449.

I did not run the kept build at 15,000 effects a second. No earlier variant came near: a Commit's median was 13 ms or more, on 1.8 cores. Nor did I run 884c26b.

**The other loads ran only with seats, and not with the kept build.** They ran once each for 12 s, side by side on one disk, without TLS. The first five ran before the last tuning. Cells are the median and p99 in ms.

| Load | 0.8.0 | With seats |
| --- | --- | --- |
| Effects of 4 KB, 3,000 a second | 11.5, 21 | 7.2, 14 |
| 20,000 a second from one client | 20, 38 | 16, 36 |
| Nodes of one core | 12.0, 26.5 | 11.8, **28.5** |
| Three nodes on the same two cores | 22, 46 | 16, 35 |
| 32 callers that wait for each answer | 9.3, 13 | 6.1, 9.3 |
| Effects of 64 KB, 140 a second | 6.9, 16 | 6.9, 15 |
| Steps of 200 effects | 11, 20 | 7.0, 15 |
| Load that rises from 4,000 to 24,000 a second | 28, 72 | 26, **88** |
| 300 partitions | 19, 77 | 12, 69 |
| Nodes of four cores, 15,000 a second | 21, 40 | 16, 33 |
| A quota of two cores | 11.2, 24.9 | 9.9, **27.5** |
| The batched peak, thousands a second, three runs in turn | 79, 71, 76 | **72**, **68**, 76 |

The bold figures are worse than 0.8.0's, and too few runs were made to tell that from noise. Small rounds cost up to 29% more CPU while there is some to spare.

## What is left to the floor

These are for the quiet machine, where the floor's write takes 0.6 ms on 0.7 cores a node. They were measured with seats. The kept build's write takes about 3.5 ms in calm.

| Part | Now | What stands in the way |
| --- | --- | --- |
| A write in calm | 3.0 ms | 1.5 is two syncs in turn on a shared disk. The rest is waiting for a shard that is 65% busy, five times. |
| With a node down | 4.7 ms | The node uses 1.64 of 2 cores. Each partition's entry has about two writes, and its own pass through Raft. |
| A second with a collection | p99 of 17 to 53 | A mark needs a core that is not there. It comes every 10 s, so it takes less garbage or less CPU. |
| The second of the retries | p99 of 67 | [The slowest waits](slowest-waits.md) has its profile. |
| 15,000 effects a second | Missed | Both cores are full. It needs less CPU for each message. |
