# The request path, change by change

## The problem

With 2,000 workers and TLS, new work's p99 after a silent rack loss was 0.5 to 1 s on a fast host, and 1.1 to 11 s on a slow one. A program with the same
I/O and no rules had 4 to 13 ms. In large batches we carried 6% of what a bare replicated ledger does. The goals were 30 ms and 15%. **Neither was reached.**

Six parts were rebuilt side by side, on one crowded machine, so their own entries rest on counts and profiles:
[wake-ups](wake-ups.md), [the scheduler](scheduler.md), [the home node](home-node.md), [task memory](task-memory.md),
[followers](followers-keep-bytes.md) and [saving once](saving-once.md), and [the store](old-store.md). This entry has the runs on a quiet machine, and
[the release's figures](release-figures.md) are the final ones.

## What each group gained

Three nodes of two cores, on a virtual machine of 32 cores where the bare ledger carried 670,000 to 760,000 effects/s, half of its best.
`workloads/fleet-secure.json` with TLS, cut to a loss at 35 s and 20 s after it. That window is shorter than the usual 30 s, which makes its p99 worse.
Each row has all three runs. The first two rows ran in turn. The last ran on another such machine, in turn with the second only for the batched rate.

| Up to the commit | p99 before, ms | p99 after, ms | µs an effect | 99% of orphans, s | Batched, thousands/s |
| --- | --- | --- | --- | --- | --- |
| "Have commands pass over nodes that do not answer...": the new generator and home node, on the old engine | 56, 45, 38 | 1,303, 1,311, 1,098 | 803, 805, 801 | 8.5, 8.6, 8.6 | 46, 40, 41 |
| "Never hand one task the chunks...": epoll, paced rounds, handshakes in turn, resting tasks | 22, 23, 22 | 700, 420, 330 | 759, 748, 729 | 8.4, 8.4, 8.3 | 33, 43, 46; later 45, 44, 32 |
| "Bring the changelog and the rule of one successor...": the scheduler, followers that keep bytes, saving once, sorted batches | 29, 19, 19 | 227, 163, 231 | 763, 689, 757 | 10.8, 10.0, 10.7 | 65, 60, 62 |

So the work on wake-ups halved the calm p99, and did nothing for the batched rate. The engine's changes gave that 1.4 times. Pacing the storm
costs the orphans 2 s. The fleet's CPU hardly fell: with more time to spare, rounds get smaller. Changes within a group were not timed apart on a quiet machine.

## Where the wait is

In most runs, over 90% of the slowest 1% began in one second, 5 to 6 s after the loss. About 970 new workers then connect, and 17,000 attempts are retried.
The two survivors use 3.7 of their 4 cores in it, and its own p99 was 290 to 620 ms in the latest runs.

| Seconds after the loss | p99 of work that began then, ms | The floor's |
| --- | --- | --- |
| Before | 19 to 29 | 4 to 13 |
| 0 to 1: the failover | About 100, and 459 in one run | The outage that it is given |
| 1 to 5 | 15 to 57 | 4 to 13 |
| 5 to 6: new workers and retries | 290 to 620 | 4 to 13 |
| Later | 20 to 65 in the worst seconds | 4 to 13 |

A profile of one survivor over 8 s after the loss gave a third of its CPU to system calls, 23% to sending answers, and 9% to the rules.

## Wrong guesses

- **Pacing the retries would end the storm's second.** It only halved it. In that second the shard is in a pass for under half of the time, and yet commits wait.
- **Only new workers wait, for their handshakes.** Claims and commits on old connections wait as long.
- **The shard and the log's lane wait for one of Go's two processors.** With four on the same two cores, the p99 over 12 s after the loss was 187, 330 and 279 ms,
  against 365, 114 and 161 with two.

[The rush](rush.md) and [the spare processor](spare-processor.md) have what a trace then showed.

## What we meant to try next

1. Take an execution trace of that second on a quiet machine. We have not seen what commits wait for.
2. A collection still takes about 100 ms of CPU with 40,000 live attempts, mostly not for tasks. In a full-length run on a busy machine, new `Begin`s seemed to be shed during each.
3. Send fewer messages: a step with no effect could carry its decision in `Finish`, which is 9% of this fleet's writes.
4. Calls are still decoded at the door and are not pooled, which the prototype that carried three times the old rate did.
