# The cost of a message

**The aim was to halve an effect's CPU, and it is missed: that has not moved.** No cause takes over a sixth of it. What was gained is a write's wait, by taking a thread off its path.

## The problem

The fleet's nodes spent about 600 µs on an effect, and a survivor of a rack's loss used 1.5 of its 2 cores. A write took 5 to 6 ms around syncs of 0.4.
[The last attempt](write-path.md) had pinned three threads to two cores, which raised the p99.

## Method

The *quiet* machine is an EPYC virtual machine of 32 cores with Linux 6.18, which ran nothing else. Its host was busy, and withheld 20 to 130 s of CPU in a run of about 90 s.
The *shared* one has cores that are about a third faster, and ran other work beside the fleet. Neither counts instructions. All nodes used one disk, which has a write cache.

In a throwaway build, variants took turns every half second within one run of the fleet. Its trips were cut to two or three steps, so that all attempts were live after 20 s.
A figure is the median of five to eight such turns, without those that had a collection. Turns of one variant differ by about 15%, so smaller differences mean little. The builds are in 9df5cc62.

## Where an effect's CPU goes

These are shares of one node's profile, taken with `perf` and kernel stacks on the shared machine, at 027c190c. Each window is 5 s. They are scaled to the quiet machine's totals, without the profiler.
The garbage is divided by Go's own profile, whose windows begin some seconds earlier and include new workers' dials.

| For one effect, on all nodes | Calm, µs | A node down, µs | Calm, KB | A node down, KB |
| --- | --: | --: | --: | --: |
| Clients: sending, in the kernel. On loopback that also delivers. | 69 | 54 |  |  |
| Clients: TLS and the outbox | 28 | 21 |  |  |
| Reading clients and peers: the kernel and TLS | 63 | 44 |  |  |
| Clients: decoding and admitting | 49 | 35 | 2.1 | 1.0 |
| Peers: sending and decoding | 75 | 46 | 5.1 | 2.6 |
| Raft and the replica | 61 | 46 | 5.8 | 5.3 |
| The log | 61 | 41 | 0.9 | 0.7 |
| Sleeping, waking and Go's scheduler | 109 | 59 |  |  |
| The rules | 54 | 45 | 1.6 | 1.9 |
| The rest of judging, committing and answering | 37 | 32 | 0.7 | 0.5 |
| Routing, queues and renewals | 22 | 20 | 2.5 | 1.0 |
| Following | 13 | 8 | 1.6 | 1.2 |
| The state | 16 | 9 | 0.7 | 0.9 |
| Keep-alives and ticks | 20 | 15 |  |  |
| Handshakes, the collector and the rest | 42 | 36 | 2.1 | 1.9 |
| **In all** | **720** | **510** | **23** | **17** |
| The floor, with like packets and syncs, from [its last run](write-path.md#what-is-left-to-the-floor) | 350 | | | |
| This ledger, in large batches | 55 | | | |
| A bare ledger, in large batches | 6 | | | |

Two fifths is the kernel's. No function of ours takes 1%. An effect is about four and a half messages from clients: 3.6 writes, 0.5 to 0.7 renewals and 0.2 reads. So renewals are about a seventh of them, and not half as in large clusters.
An eager node uses what CPU it has: at 9,000 effects a second an effect cost 516 µs, and at 15,000 it cost 350.

## The log needs no thread

A node had three busy threads on two cores: the shard, its clients' reader, and the log's lane. The lane had to get a core three times for each write: to begin, after the write and after the flush.
Each of its calls also set Go's monitor and scheduler going. The floor has no such thread. It gives the kernel an asynchronous write that also syncs, and now the shard does too.

| A write, on the quiet machine | Median, ms: calm; a node down | p99 | Syncs a second, calm | A node's cores | Threads that wait for a core |
| --- | --- | --- | --- | --- | --- |
| The lane | 5.0; 6.3 | 9.6; 12.6 | 860 | 1.43; 1.51 | 0.97; 0.91 |
| **The kernel** | 3.7; 4.4 | 8.5; 11.8 | 1,510 | 1.43; 1.52 | 0.69; 0.75 |
| The lane, on another host | 5.4; 6.0 | 11.2; 13.1 | 800 | 1.40; 1.49 | 0.87; 0.88 |
| **The kernel** | 4.2; 5.4 | 8.7; 12.1 | 1,210 | 1.45; 1.56 | 0.77; 0.78 |

So a write is 10 to 30% faster, and **no CPU is saved:** rounds follow the log, so the shard spends the gain on more and smaller ones. A kernel thread also does the flush now, and its time is in no node's count.
Two whole fleets ran side by side once, on one disk. The p99 fell from 42 ms to 34 in calm, and from 186 to 135 after the loss.

[An earlier trial](spare-processor.md) of this call had lost. It kept the lane, which waited for the write's end in Go's poller.

| Hazard | What is done |
| --- | --- |
| The call can block, as on a frozen file system or a stalled journal. The shard would then commit nothing, [even on its followers' disks](without-the-leaders-disk.md). | The shard is a coroutine, and the goroutine that carries it makes the call. If that has taken 2 ms, the control loop has a new goroutine carry the shard on. After a call of 100 ms, the lane takes a minute's writes. |
| [FUSE may ignore the flag that syncs](bugs/direct-log-skips-fsync.md). | Only ext4 and XFS get such writes. |
| Some mounts make the whole write within the call. | After eight such in a row, the lane takes a minute's writes. |
| A shard in a long pass would hold up the control loop's sync, or another shard's. | The control loop looks for the write's end too. A node with several shards keeps its lane. |
| A write may grow, open or remove a file, or tell a lasting witness. | The lane makes those, and all of over 64 KiB. |

The simulator has no kernel, so it covers only the lane. These checks ran once each, on ext4 with a journal. **Nothing ran on XFS, or on arm64.**

- One node's file system was frozen for 250 ms in every 2 s. The p99 was 18 ms, against 20 before the fault.
- All nodes lost their power and their unsynced writes. The audit was clean.
- That cut does not empty a disk's own cache, so I counted a loop device's flushes. A test of 200 writes made 331, and 182 without the flag.

io_uring would not block on a frozen file system, but containers forbid it, and it was slower than a thread in an earlier prototype.

## What else was tried

These are a write's median ms on the quiet machine, in calm and with a node down. Each row's figures are from one run.

| Tried, with the kernel's writes | Without | With | Also |
| --- | --- | --- | --- |
| A busy shard's clients are read at once, and not every 0.5 ms | 5.2; 5.4 | 4.8; 5.1 | The same CPU |
| That, and no gap between rounds | 4.8; 5.9 | 4.0; 5.5 | The same CPU |
| Rounds never wait for the last one | 4.0; 5.5 | 3.7; 5.3 | 0.1 to 0.2 cores and a sixth more garbage. Beside the row above, a whole fleet's p99 after the loss was 155 ms against 122; that build also napped. |
| A round waits only until the log begins its next write | 4.0; 5.5 | 4.5; 4.7 | 0.05 cores |
| The shard and the reader both nap in the kernel | 3.7; 4.4 | 3.4; 4.3 | In another run 4.2; 5.4 became 5.2; 5.4. It leaves one processor for all else. |
| The shard looks for the sync's end between two entries | 4.0; 5.5 | 4.4; 5.0 | |
| Acknowledgements share the round's packet | 6.1; 4.8 | 4.4; 5.4 | In another run, with rounds that never wait, 4.0; 4.7 became 4.3; 6.3. |
| One thread for the shard and all sockets, as in the floor | 3.7; 4.4 | 4.5; 6.5 | **0.2 cores less,** but twice the p99 with a node down |
| The program's code in huge pages, on one node of three | 1.41 cores | 1.40 | I had blamed misses of the TLB for rules that take six times as long as in a batch. |

**None of these was kept.** I wrote the first for good, since it removes a mechanism. At 12,000 effects a second on the shared machine it gave 4.6 ms against 4.5, and 4.9 with no gap either.
In that run the lane had 6.7 ms, so the kernel's writes gain a third there too.

Not built: a leader that sends to one follower at once and to the other later. It would halve peers' packets in calm, and gain nothing with a node down.

## The SDKs

TypeScript had seemed a third slower on this release's nodes than on 0.8.0's. **In turn on one machine it is not.** With 64 callers it made 4,237 and 4,739 steps a second on the new nodes, and 4,775 and 4,337 on 0.8.0's.
Half an hour earlier, on a host that withheld 83 s of CPU, the same SDK had made 2,976 and 2,184 on nodes that still used the lane. So either the host or the lane explains the old figure, and I did not separate them. The goal of 5,000 is **missed**.

The caller's thread is the limit, at 165 to 190 µs a step. It sleeps once in 14 steps, so answers already come in groups.

| Tried | Steps a second, against 4,237 and 4,739 |
| --- | --- |
| The caller's thread takes all waiting messages before it runs their callers | 3,927; 4,065 |
| That, and it posts once in a turn of its loop | 3,816; 5,090 |
| That first change, and the network thread waits 0.3 ms while 16 requests are out | 4,905 and 4,867 on the shared machine, against 5,885 and 6,274 |

The collector takes over a quarter of that thread's busy time. A finished step leaves 14 KB in the old generation, because V8 decides early to make some literals' objects there.
With `--no-allocation-site-pretenuring` almost nothing is promoted, and a young collection takes about half as long. I blamed the boxes of `table.ts` and the signals' watchers, and made them classes. That left 8 to 14 KB.
**Finding what keeps those first steps alive would gain about a tenth.**

Python was profiled and not changed, so its goal of 2,500 is **missed** too. 86% of its time is the interpreter's, of which a fifth is the collector's. Its threads switch less than once in two steps.

## The other figures

These are of 027c190c, with default settings. They ran on the quiet machine, whose host withheld under 6 s, unless they say otherwise.

| The fleet with no loss, one run each | Carried | p50, p99, ms | |
| --- | --: | --- | --- |
| 9,000 a second, on nodes of two cores | 8,600 | 12, 26 | The audit was clean. |
| 15,000 | 13,800 | 33; 5,100 | **It failed.** The generator ran 4 s late, in [its own collection](bugs/CP1-the-generator-stands-still-at-high-rates.md), and 285 healthy attempts were fenced. |
| 15,000, on nodes of four cores | 7,200 | 1,076; 24,200 | The audit was clean. My script left the generator four cores, so this is probably its limit. I did not show that. |

So the goal of 15,000 within 50 ms is **missed**, and the gain from four cores is **still not measured**. On the shared machine, at 12,000 with short trips, the p99s of 4 s were 56 to 175 ms.

| The batched peak, thousands a second | Three turns | Median | CPU an effect, µs |
| --- | --- | --: | --- |
| This build | 61, 77, 73 | 73 | 77, 58, 62 |
| 0.8.0 | 72, 82, 75 | 75 | 63, 54, 59 |
| Valkey | 98, 83, 94 | 94 | 47, 56, 49 |

That is 0.77 of Valkey's, so the goal of 1.25 is **missed**, and the build was **slower than 0.8.0 in all three turns**. On the shared machine it had 82 and 81, against 83 and 87.
There a profile gave 8% of its busy time to clearing fresh pages, which 0.8.0's did not show. A run lasts 4 s on fresh nodes, and the heap now grows further. I made no longer run to see whether the loss ends.

`bench/loads.sh` ran the loads that nothing was tuned to, once, side by side on one disk. Every audit was clean. Cells are the median and the p99 in ms, and the CPU for an effect in µs.

| Load | 0.8.0 | This build |
| --- | --- | --- |
| Effects of 4 KB, 3,000 a second | 11.5, 21.5; 1,016 | 11.5, 21.0; **1,139** |
| Effects of 64 KB, 150 a second | 7.4, 17.7; 8,482 | 7.4, 15.0; 8,343 |
| Steps of 200 effects | 8.5, 13.4; 505 | 8.3, 12.9; **524** |
| Load that rises from 4,000 to 24,000 a second | 20.9, 50.4; 236 | **22.3**, 50.4; **245** |
| 300 partitions | 14.6, 30.4; 600 | 14.6, 29.8; 593 |
| 32 callers that wait for each answer | 8.3, 12.1; 715 | 7.8, 11.7; **766** |

The bold figures are worse. Six nodes shared that disk, which may be why the new writes show no gain.

Two more ran on the shared machine, twice each and in turn, with `throughput.json` for 10 s and clean audits.

| | Median, p99, ms | This build |
| --- | --- | --- |
| 0.8.0, with a flush of over 2 ms | 57, 102; 48, 63 | 42, 60; 41, 51 |
| 884c26b, at 6,000 effects a second | 10, 34; 4, 20 | **11, 43; 20, 49** |

The slow disk was ext4 on a loop device over FUSE, which slept in each sync. All three nodes shared it, and shared two cores with the generator, at 600 effects a second.
**The first working version had the shorter waits** on a load that it can take, for 550 µs an effect against 400. The machine was busy, the generator had three cores, and the new nodes were still touching their heaps.
I did not repeat it on the quiet machine, and it should be.

## What is left to the floor

| Part | Now | The floor | What stands in the way |
| --- | --- | --- | --- |
| Packets, syncs, TLS and sleeping, in calm | 405 µs | 350 | Only fewer messages would help: a Mark or a renewal that rides with another write, or a relay for many workers. |
| Decoding, the rules, routing and answering | 160 µs | None | The same code takes a fifth of that in a batch. It probably runs on caches that the kernel's work has emptied. |
| Raft, following and the state | 90 µs | None | An entry holds about two writes, since a node leads four partitions. The library makes a quarter of the garbage. |
| Keep-alives, ticks and the rest | 60 µs | None | |
| A write in calm | 3.7 to 4.8 ms | 0.6 | The shard is 80% busy, and a write waits for its passes five times. No order of a pass changed that by more than the noise. |
| The slowest 5% of syncs | 1.3 ms, against 0.45 | | Probably the writes that grow the log's file. A log reuses its files only after 512 MiB, which no run here reached. |
