# Throughput

The goal was 60,000 effects/s on three nodes of two cores with a p99 of 50 ms, or seven times the best
peer. This entry took the baseline's 18,000 to about 30,000 on machine A. [scheduling.md](scheduling.md) and
[heap.md](heap.md) go on from there. The results are in [earlier-figures.md](earlier-figures.md), which also describes machines A and B.

Both were noisy. One build at 42,000/s had a p50 of 203 ms and, a minute or two later with tracing on, of 83.
Most comparisons below are single runs, so trust only the large differences.

## The first round (36367fa)

The baseline collected garbage many times a second, and at 54,000 offered it fell to 18,000, because
tasks were evicted between steps and read back at over 100 µs each. That round added slack for the heap, huge
pages (at 42,000/s, 122 to 101 µs an effect), admission control and the new-task hint.

## The loop

At 42,000/s nodes used 1.4 of their 2 cores and yet the p50 was 48 ms. The profile put about 60% of a node's
CPU in its one loop, and most of that in applying entries. Much of it looked like cache misses.

**Followers apply in runs** (6d41108). A follower hides the commit index from Raft for 40 to 80 ms or 192 KiB,
so several commands of a task are applied close together. A pass also sends and starts its sync before it
applies. On A, beside two other clusters:

| offered | before | after |
|--:|---|---|
| 42,000 | 31,605 done, p50 336 ms, 143 µs | 39,547 done, p50 89 ms, 111 µs |
| 48,000 | 36,902 done, p50 272 ms, 119 µs | 42,996 done, p50 192 ms, 108 µs |

A new leader has up to one run more to apply. I estimate a millisecond or two a partition, and did not measure it.

**Convoys** (3c74eaa). I blamed the disk. But on tmpfs the p50 was still 95 ms, and the loop saw a "sync" take 2 to 4 ms.
An execution trace showed a real sync at about 0.6 ms, and goroutines runnable for up to 34 ms. Logging long passes showed
single ones that applied 3,500 writes in over 20 ms: the open requests had bunched, and went from stage to stage together. Entries now
close at 48 KiB, and a pass applies one such slice for leaders and one for followers. On B at 54,000/s, in 8 s runs,
the p99 was 68 and 64 ms with slices, and 236 and 68 ms without. At 42,000 one run with slices (252 ms) lost to
one without (50 ms). I kept them, since a pass is now bounded, but the gain is not proven.

**Flat arrays** (df9bc96) replace two maps and a tree in a small task. Those were about a tenth of the loop in the profile.
I did not measure the change alone.

## State behind the log, and the new-task hint

dc8267d has both losers. On A, at 30,000/s, 11 s each:

| design | p50 ms | p99 ms | CPU µs an effect |
|---|--:|--:|--:|
| as shipped | 22.7 | 69 | 139 |
| followers read the store for every new task | 23.5 | 63 | 144 |
| state written after every entry | 30.6 | 109 | 152 |

Both gaps are smaller than I expected. The third row is kind to its design: it does not sync the state, and entries
that come during one write share the next. The hint's gain is within the noise on a store this young. The leader still makes one read for
each new task, about 28 µs and a tenth of its loop.

The shared log is compared with Pebble's in journal/log.md, and the stream with unary calls in journal/sdk.md.

## Tried and dropped

These were switches in throwaway builds, and have no commit. The first three ran at 42,000/s on A, where the plain build had a p50 of 83 ms and 105 µs
in its better run.

- Proposing without waiting for an idle log: p50 213 ms, 118 µs.
- Three Go processors on two cores: p50 114 ms, 104 µs.
- Profile-guided compilation: p50 80 ms, 107 µs.
- Yielding after each pass, at 54,000/s on B: the best p99 in one run (58 ms) and the worst in the next (3,381 ms).

I did not build followers that store the leader's facts. A follower must fold every live task to be ready to lead, and
there was no time to trust a second way of applying.

## Memory (d7c887e)

The slack took a node at Wayfarer's peak to 1,138 MiB, from the baseline's 946. A soft limit that rises with the live heap brought
it to 881 MiB. The p99 was 25 ms without the limit and 38 ms with it.

## What was left

- The peak at scale 5 overloaded the nodes, without the limit (17,000/s, on A) and with it (10,000/s, on B). The limit
  turned out to be part of that: see [heap.md](heap.md).
- In ten minutes at 30,000/s, the first 210 s were far worse than the rest, with waits of up to 55 s for shed work. The host kept
  that run's cores waiting for 120 s in all, against 2 s in the short runs, so I cannot say how much was ours.

## The multiple of etcd depends on the machine

On a Xeon, 66,000 effects/s against etcd's 8,946 was 7.4 times (6d40e4c to 6fd3c5b). On a faster EPYC, 72,000 against 11,380 is 6.3 (482616f), and 78,000 had a p99 of
75 ms. etcd gains more from that machine than we do. With etcd's 300 bytes of payload in place of our 768, 84,000 had a p99 of 26 ms, which is 6.6 to 7.5 times the
etcd run that followed each, with room to spare. So near the limit the cost is in payload bytes, not in the count of operations.

## A correction

The multiples of etcd above set our batched client against an unbatched etcd, and 72,000 effects/s did not repeat on a quiet machine.
[earlier-figures.md](earlier-figures.md) has the fair comparison.
