# A plain second

**Both goals are missed.** The calm p99 fell from 19.5 ms to 13.5. That after a loss hardly moved: 27.6, against 28.5 on another host.

## The problem

After [the last attempt](slowest-waits.md), new work's p99 was 19.5 ms in calm and 28.5 after a rack's loss. The goals were 10 and 20, or 0.4 of 0.8.0's.
Nearly all of it seemed to be a plain second: four writes in turn, each of which waits for five passes of a busy shard.

## Method

A throwaway build, in the commit "Keep the build that stamped a write's stages and tried its variants", stamps each write at its client and at four places on its leader, and each fourth entry at four places between the nodes. Variants took turns every 250 ms within one run, with trips cut short.
Unless a section says otherwise, the figures are from a quiet EPYC virtual machine of 32 cores, whose host withheld under a second in a run. All nodes used one disk.
Five other runs, on hosts that withheld much CPU, had writes of 6 to 18 ms, and their noise hid most differences.

## Where a write's time goes

These are mean µs before this work, in the quieter half of the turns.

| Stage | Calm | A node down |
| --- | --: | --: |
| Sent, until the node has read it | 340 | 300 |
| The shard's inbox | 230 | 250 |
| Waiting for a round, and for the writes before it to be judged | 500 | 540 |
| The rest of the round's judging, the packet, and the follower's pass | 370 | 420 |
| The follower's sync, and the one before it | 600 | 560 |
| The acknowledgement, and the leader's pass | 270 | 260 |
| All from the judging to the commit, of which the last three rows are parts | 1,150 | 1,410 |
| The outbox | 300 | 330 |
| Back to the caller | 180 | 210 |
| **In all** | **2,700** | **3,040** |

**The shard is 80% busy because rounds fill what time it has.** It makes 5,000 passes a second, and an entry holds two or three writes. In one profile on a shared machine, a third of its time was judging and answering. The rest is paid for each round or entry:
a fifth for peers' packets, a seventh for Raft, and an eighth for the log. The second core does the clients' sockets, and is half idle. All that the shard could give it lies on a write's path, and would cost two more hand-offs.

## Each change alone

A cell is a write's mean ms in the median turn. Each row adds to the one above it, and each pair of columns is one run. Two turns of one variant differ by about 5%.

| | Calm | A node down | Calm | A node down | A node's cores, down |
| --- | --: | --: | --: | --: | --: |
| Before | 2.89 | 3.35 | 2.75 | 2.93 | 1.42 |
| No gap between rounds, and clients are read at once | 2.72 | 3.08 | | | 1.46 |
| The shard and the clients' reader nap | 2.73 | 2.98 | | | 1.48 |
| **An entry confirms the reads** | 2.47 | 2.86 | 2.38 | 2.70 | 1.43 |

These each change the last row in one way. **None was kept,** except that only the shard naps, which [also saves CPU](cpu-regained.md).

| | Calm | A node down | Also |
| --- | --- | --- | --- |
| Only the shard naps | 2.38 to 2.43 | 2.70 to 2.71 | |
| Both are pinned to a core each | 2.47 to 2.48 | 2.86 to 2.85 | I had expected most from this. Threads that wait for a core had already fallen from 0.65 to 0.43 with naps. |
| Pinned, with time slices of 0.1 ms | 2.38 to 2.37 | 2.70 to 2.56 | |
| Both spin and never sleep | 2.38 to 2.40 | 2.70 to 3.03 | 1.9 cores, and half as much again at the p99 |
| A round stops between two entries if a peer or the disk has news | 2.38 to 2.61 | 2.70 to 3.03 | A commit is 0.1 ms quicker, and the wait for a round 0.3 to 0.4 longer. |
| The reader takes four connections at a time | 2.38 to 2.36 | 2.70 to 2.73 | |
| The log's write does not tell Go's scheduler | 2.38 to 2.40 | 2.70 to 2.61 | A frozen disk would then stop every collection. |
| A round begins if the log was idle when its pass began | 2.47 to 2.48 | 2.86 to 2.68 | 0.11 cores more |
| Rounds never wait | 2.47 to 2.36 | 2.86 to 2.56 | 0.11 cores more; see below |

**Rounds that never wait win the median and lose the tail.** In two whole runs the calm median was 6.6 and 6.7 ms, against 7.9 and 7.2. But they make more garbage, so the nodes collected at 22 and 44 s, and not at 25 and 47.
The p99 after the loss was 24 and 35 ms, against 25 and 26. On the busy hosts they were also slower than rounds that wait for the log.

### Gaps begin later

The gap began at 75% busy and gathering at 85%, which small rounds alone reach. They now begin at 88% and 93% (143a2857). A node of one core keeps about its old limits, which I did not time.
The first table's row has neither at all. With these limits and the reads, two whole runs had a p99 after the loss of 25.1 and 26.0 ms, against 27.3 and 27.4, and the same in calm.
In those runs a saturated shard also kept its peers' sockets. That showed no gain alone, on a busy host at 8,100 effects a second, and was left out.

### An entry confirms the reads

A fleet reads 1,200 times a second, and nearly each read had a round of heartbeats to itself: two packets and two passes. The commit of an entry that was made after the read came shows the same, and a busy leader makes one anyway.
A read then waits for a sync too. So heartbeats remain for a leader with no write to make, and for one whose commits take over 10 ms.

My first version queued the confirmed reads after the entry's own effects. One of those can end the leader's service, and the reads were then nobody's. A test has that, and the simulator stages a read that an *earlier* entry must not confirm.

### A busy worker dials its leaders sooner

In a crowd, a Go worker dialled all leaders once it had made 60 requests for each within a minute. The fleet's workers took until 30 to 40 s for that, so much of the calm window's work was forwarded, with all four of its writes.
A worker now dials once it has made ten for each node, which pays for the handshakes, if they came at a rate that foretells the 60 (403cb3ee). Python and TypeScript are unchanged.

| Writes that are forwarded, in %, at | 15 s | 21 s | 30 s | 43 s |
| --- | --: | --: | --: | --: |
| Before, from [an earlier entry](two-cores.md) | | | 28 | 1 |
| Now | 25 | 4 | 0 | 0 |

**This gains only while a fleet is young,** as the benchmark's is in its calm window, and for the workers that replace lost ones. It also moves most handshakes to before that window. A fleet that has run for minutes gains nothing in calm.
I did not time it alone. With it, the next change and the shard's naps, the calm p99 was 15.3 and 16.0 ms.

### A Begin says how long it was queued

A retry waits seconds for its turn, and its client counted the lease from before that wait. So each was renewed at once, many by way of another node. The answer now has `queued_ms` (50833eef), which only the Go SDK reads.
Renewals in the five seconds after the retries were 5,500 a second in the last entry, and are now 1,800 to 2,200, which is less than in calm. I did not time the wait with this alone.

I landed it without running the simulator, whose judge compares whole answers, and so broke a run of CI. The judge now demands that the figure is no longer than the call was open.

## The result

These are three runs of `bench/fleet.sh` in turn, on 16 cores, with default settings and one seed for each turn. The new build is 3e44b633. 0.8.0 has its own SDK, and its generator has the fixes of TW1 and TW2.
The machine's memory was written once beforehand. Every audit was clean, and nobody healthy was fenced.

| ms | 0.8.0 | New | Floor | New over 0.8.0 |
| --- | --- | --- | --- | --: |
| Calm median | 12.5, 11.3, 11.2 | 7.4, 7.1, 6.7 | 1.8, 1.9, 1.8 | 0.63 |
| **Calm p99** | 25.7, 21.9, 23.9 | 13.6, 13.5, 13.2 | 3.4, 3.3, 3.1 | 0.56 |
| Median after the loss | 22.8, 18.7, 17.2 | 11.5, 10.2, 9.9 | 1.8, 1.9, 1.7 | 0.55 |
| **p99 after the loss** | 91.1, 63.7, 44.5 | 30.5, 27.6, 21.9 | 8.0, 6.2, 5.4 | 0.43 |
| p99.9 after it | 144, 115, 79 | 58, 69, 57 | 90, 74, 90 | 0.51 |
| p99 of the whole run | 81, 58, 53 | 28, 25, 22 | | 0.43 |
| Every partition serves again | 91, 92, 80 | 67, 82, 75 | | 0.83 |
| p99 wait for providers | 338, 238, 272 | 311, 186, 277 | | 1.02 |
| 99% of orphans resolved, s | 10.5, 9.8, 8.2 | 8.4, 8.4, 8.4 | | 0.86 |
| CPU for an effect, µs | 621, 603, 586 | **627, 618, 611** | | 1.02 |
| A node's memory, MiB | 1,327, 1,397, 1,355 | **4,212, 4,211, 4,211** | | 3.11 |

**The wait for providers has probably not risen.** The last entry had 272 ms against 404, with a seed for each run. With equal seeds the builds are alike. With others, 0.8.0 had 150 and 459, and trial builds 204 to 479.
I had blamed quicker retries. Capping them at 2,000 a second, and not 3,000, gave 291 against 350 in one pair, which is within that spread, and no shorter wait for new work.

### Under limits

Each row is one pair, side by side on one disk, with clean audits. The new build is the throwaway one, with the kept changes.

| p99 in calm, and after the loss, ms | 0.8.0 | New | A node's memory, MiB |
| --- | --- | --- | --- |
| `--memory 2GiB` | 24.6, 63.7 | 19.1, 53.5 | 1,344 and 1,452 |
| A quota of two cores and no pinning, on a busy host | 43.5, 107 | 29.7, 51.2 | 1,377 and 4,207 |

So neither is worse than 0.8.0, but **most of the gain after a loss needs the memory.** Under the quota a new node was throttled 13 to 18 times, and an old one 19 to 28.

I made no long run with default memory, so a collection after the loss at full load is in no figure but the first row's. I did not run 884c26b again, nor `bench/loads.sh` with the later gaps.

## What is left to the floor

The shares are from two whole runs of the throwaway build.

| Part | Now | Floor | Share of the slowest 1% | What stands in the way |
| --- | --- | --- | --- | --- |
| A plain second in calm | An effect's p99 is 12 ms | 3 | Two thirds in calm | Four writes of 2.3 ms, against three of 0.6. A write spends 0.5 ms on its way to and from the shard, 0.55 at the follower's disk, and the rest in or behind passes. |
| A collection in calm, as the heap grows | 18 to 26 ms | None | A quarter in calm | A mark of 45 to 80 ms |
| A plain second after the loss | 17 to 20 ms, and up to 29 while new workers dial and retries finish | 3 | Three to five tenths after the loss | Each survivor leads half of the writes on one shard, which is 80% busy. |
| The second of the retries | 35 to 39 ms | 150, with first dials | 28 and 46% | Both cores are full. Handshakes and their requests take 0.2 cores, and keep-alives 0.1. |
| The five seconds after it | 19 to 28 ms | 3 | 18 and 3% | The retries' own work |
| The failover | 75 to 82 ms | 50 | 17 and 18% | Suspicion and the election take 70 ms. |

No order of passes, and no placing of threads, gained a tenth. What remains is fewer writes, which needs new options in the SDKs, or less CPU for each entry.

## What was not built

| Idea | Why not |
| --- | --- |
| An idempotent provider's Mark rides with its Claim | By arithmetic it would take a fifth off the p99. But [the tool would start before a refusal is known](fewer-waits.md), so it needs a new option. |
| The pipelined Commit | It also needs an option, and helps no step's last effect. Its worse p99 is still not traced. |
| Judging a write when it arrives, into an entry that stays open until the round | By the stages it would gain a tenth over rounds that never wait, without their garbage. Reads, checkpoints and hand-overs all assume that whatever is judged has been proposed. |
| Log files that are made ahead | Syncs of over 1 ms take 3 to 4% of a survivor's time, and a log grows its files only for its first 512 MiB. |
