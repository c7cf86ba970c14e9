# The feed

Finance had no way to follow the ledger. A model that tried 0.6.0 as a user wrote 56 lines to poll every task's history, and a sweep of 20,538 unchanged tasks took 35 s.
Month-end, the books after a restore and the paging of on-call all rested on that copy. It asked for one cursor for the namespace, with fees, corrections, failed refunds and restores.

## What is stored

| Option | For | Against |
| --- | --- | --- |
| Read the Raft log | Nothing to store | It lasts about a minute at the peak, and mixes namespaces. |
| An index of pointers into histories, estimated at 90 bytes an effect | Erasure covers it for free. | Each event costs a read and a fold of its task. A task that is erased while a reader is away takes its entries with it, so the reader's sums are wrong for good. |
| **The events themselves, in the log entry** | A read copies bytes, and sums survive an erasure. | Tokens and amounts outlast an erasure by the feed's period. |

The first design was the pointers. It was dropped on paper, and not built. To keep the exception small, an event has no request, receipt or subject, and only an operator can turn a feed on.

A batch is numbered, and not named by its log index. A gap is then plain to see, and the oldest batches are found by a binary search.

## Beginning, expiry and restores are one mechanism

Each is a replay of the stored tasks, between a REPLAYING and a REPLAYED. The first design had the reader send each task's length and checksum, so that the server could name what was rewound.
That needs a reader which keeps those. Marking rows as stale needs one column, and gives the same list.

The price is that a restore replays everything, even if a second was lost. A backup does not hold the batches, so it cannot do better.

A replay must join the batches with no gap, though the store lags the log and a leader's memory runs ahead of it. The reader's place is the last batch that the store has, and
the replay waits until the store shows every entry that was committed then. So the two overlap, and events may repeat.

An offset in a history can be used again after a restore. So an event's name includes its time.

## Webhooks come from a command

Nodes could post them, but would then need a cursor in the log, a secret, a retry queue and a way out to the network. `intentledger watch` needs a file.

## What a reader is tested through

| Trouble | Test |
| --- | --- |
| `watch` is killed, and nodes lose their disks | `TestWebhooksMissNothingThroughKillsAndLostDisks` |
| It is killed under load through failovers and a drain. After a restore, its stale rows are just the lost entries. | `test/backup/feed_test.go` |
| A day away, with a failover and a drain, and then longer than the feed keeps. The simulated clocks are set forward. | `internal/rigs/sim/bookkeeper_test.go` |
| Three switches to a standby | `TestSumsAndReadersKeepErasedTasksThroughThreeSwitches` |
| Random faults, lost pages and old disks | The simulator's seeds from 13,000,000,000 |

## Garbage

At the fleet's rate most log entries have one effect, so each event pays for a batch and a head. `BenchmarkAnEntryOfOneEffect` counts that for the index, on a leader and two followers.

| Change | Bytes | Allocations | |
| --- | --: | --: | --- |
| Before | 2,030 | 28 | |
| The loop over a receipt's references stays on the stack | −176 | −7 | |
| So does that over words | −168 | −7 | |
| A tick does not copy the index's head | −256 | −2 | |
| A leader changes the head in place between saves | −256 | −2 | |
| Followers decode into their last head | −288 | −2 | Not kept: a standby's archive still reads that head. |

At a quarter of the fleet's rate, in one run each, a node allocated 605 MB with no feed, 742 MB with a followed feed and the index, and 676 MB after these changes.
In a profile of the batched peak, the functions of the feed and the index had about 5% of the CPU.

## Cost

Three nodes of two cores, on a quiet 32-core EPYC, served a client that batches, at their peak. There were three runs of 6 s each way, in turn.

| | Effects a second | Nodes' CPU for an effect |
| --- | --- | --- |
| No feed | 68,600 (64,800 to 76,400) | 68 µs (61 to 76) |
| A feed with one reader, and the [index](search.md) | 67,700 (66,100 to 67,700) | 69 µs (68 to 73) |

The runs are too short to rule out a cost of 10%. `bench/feedlag` was 94 ms behind at the median, and 216 ms at most.

The closing runs were on ext4, on a 32-core EPYC. At 2fec74b5, `bench/fleet.sh` ran with and without `FEED=1` side by side, swapping cores each time. The two shared a disk, with each other and with a small third cluster.
At f1f93f3b, the batched peak ran for 10 s each way, in turn.

| | No feed | A followed feed, and the index | Ratio in each pair |
| --- | --- | --- | --- |
| Batched effects a second | 97,837, 86,985, 85,748 | 86,020, 85,758, 81,652 | 0.88, 0.99, 0.95 |
| Their p99, ms | 153, 156, 156 | 165, 203, 257 | 1.08, 1.30, 1.65 |
| The fleet's p99 over the run, ms | 47.5, 73.2, 59.6 | 60.2, 85.5, 68.1 | 1.27, 1.17, 1.14 |
| Before the rack's loss | 28.9, 27.8, 24.1 | 34.6, 29.2, 29.2 | 1.20, 1.05, 1.21 |
| After it | 52.2, 61.2, 67.1 | 67.1, 87.0, 59.1 | 1.29, 1.42, 0.88 |
| Serving again, ms | 86, 89, 93 | 86, 171, 178 | |
| The fleet's CPU for an effect, µs | 599, 592, 594 | 604, 612, 598 | 1.01, 1.03, 1.01 |
| A node's memory, MiB | 1,324, 1,359, 1,406 | 1,492, 1,411, 1,443 | |

The reader was at most 215 ms behind at the peak, and 285 ms in the fleet. Memory is within 1,536 MiB, and the peak is within a tenth in two pairs of three.

**The fleet's p99 misses the goal of a tenth.** The cause is not traced. It is not the total of CPU. Two guesses are the eighth more garbage, and longer checkpoints, since each small batch is a record of its own.
The next thing to try is one record for all of a checkpoint's batches.
