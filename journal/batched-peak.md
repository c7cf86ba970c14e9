# The batched peak

The goal was 1.5 times the best peer on three nodes of two cores, and 18% of a bare ledger that keeps flat rows and no store. 0.6.0 was about level with Valkey.

The load is a closed loop of tasks with a budget and five effects. An effect is Begin, Claim and a Commit that finishes, with 768 random bytes. The driver sends each node
up to 1,024 operations in a message, on four connections, and reads a sample of the tasks back. Every system gets the same three writes: Begin and Claim are not joined.
`bench/old-store/driver load -nodes 3 -c 8000 -steps 5 -bytes 256` is the same load without the budget.

## Where the time went

An earlier estimate had four designs halve the cost: history files, a joined Begin, batches that are admitted and queued as one unit, and flat rows for first attempts.
The first two had been built. This profile is of a build between 2ff9d371 and 653dab8b, before the changes below, on a quiet 32-core machine, at 67,000 to 84,000 effects/s and 56 to 67 µs an effect.

| Part | Share of the nodes' CPU | On the shard's loop |
| --- | --: | --- |
| The rules | 17% | Yes |
| Decoding a call again, encoding its answer, making the entry | 10% | Yes |
| The queue, and waiting for tasks to reach the processor's cache | 9% | Yes |
| Following | 6% | Yes |
| Answers, leases and chores after the commit | 4% | Yes |
| Raft, sending and the loop's other work | 9% | Yes |
| The front door, and peers' frames | 21% | |
| Writing the log, the state and peers' sockets | 15% | |
| Go's scheduler, and the rest | 9% | |

The nodes used 4.7 of their 6 cores, and each loop 0.85 of a core. No function of ours passed 2.5%. The largest single cost was the kernel's waking and switching of threads, at about 8%.

## Changes

| Change | Why |
| --- | --- |
| Passes grow with the backlog, up to six slices | A pass costs packets, wake-ups and often a sync, and used to judge about 150 writes. Below 256 waiting writes nothing changes. |
| A task is prefetched while the call before it is judged, and is looked up once | The loop stood still while 32 tasks of 2 KB came from memory. |
| Calls under way are keyed by a hash. A follower doubles the buffer of a task that changes fast. | Each was 1 to 2% of the profile. |
| The index stops reading a receipt where it stops being text | Unescaping random bytes was 4 to 7% of the CPU with the index on. Receipts in JSON gain nothing. |

## Not kept, or not built

- **Serving in order of arrival while no call has waited 100 ms.** A driver waits for its whole message, and new tasks are served last, so I expected the loop to run dry less often.
  On a crowded machine it won one pair of runs in four, once passes were longer. It would weaken the rule that running attempts go first, so it was dropped. Its code was lost.
- **A batch as one unit.** A message's operations belong to different partitions and lanes, and each may be shed, parked or forwarded alone. So each needs its own record.
  What could be shared is the map of open ids, the budget, the hand-over to the loop and the outbox's lock, which add up to about 5% of the profile. The estimate had been 16%.
- **Flat rows for first attempts** would be a second set of rules, to save part of 17%.
- **Two shards on two cores** carried 91,000 to 96,000 against 71,000 to 76,000 in one run, and used 5.1 cores. It was not tried under the fleet. The last section repeats it.

## A first result

**The goal is missed, and no gain over 0.6.0 is shown.** These are three turns on a 32-core machine that ran nothing else, with a real disk, in thousands of effects a second.
Each run is 4 s with 8,000 tasks in flight. The first two rows give the better of 8,000 and 12,000, and the bare ledger had 12,000.
*The new build* has the changes above. It is from shortly before 653dab8b, and its own commit was lost.

| | Turn 1 | 2 | 3 | Median |
| --- | --: | --: | --: | --: |
| The new build | 51 | 68 | 96 | 68 |
| 0.6.0 | 78 | 84 | 87 | 84 |
| Valkey | 94 | 71 | 88 | 88 |
| The bare ledger | 396 | 764 | 552 | 552 |
| The new build with a feed and the index on, and no reader | 50 | 74 | 89 | 74 |
| The new build with passes of one slice | 52 | 89 | 83 | 83 |
| The new build with a profile for the compiler | 67 | 75 | 92 | 75 |

So the median is 0.78 of Valkey's, 0.81 of 0.6.0's and 12% of the bare ledger's. The machine's speed changed by almost a factor of two from one minute to the next, as the bare row shows.
That hides every change's own gain, and **a loss against 0.6.0 is not ruled out**. Longer passes had won four pairs of five on a crowded machine, and lost two of three here.
The prefetching and the two small changes were not timed alone. A feed with the index stayed within a tenth of the plain run just before it, or was faster.

One run of two minutes carried 56,000, or 60% of the short run in its turn, for a goal of 85%. The host withheld 81 s of CPU in that turn.
In one pair of runs of `throughput.json` at 36,000 effects/s, the new build carried all with a p99 of 275 ms. The first working version, 884c26b, carried 15,700 with 2,800 ms. Both audits were clean.

A run of the variants side by side was void, since my script gave them all one port. Do that first: it cancels the machine's swings, which runs in turn do not.

## On a calm host, with a profile for the compiler

`bench/profile.sh` makes `cmd/intentledger/default.pgo` from the TLS fleet and the project's own batched driver, which is not the measured one. [Two](throughput.md) [earlier](scheduling.md) trials had gained nothing.
A cold build of the program takes 5.6 core-minutes with it, and 5.5 without. But it shares no compiled package with the tests or the other programs, so a build of everything pays that once more, and again with `-race`.

These are three turns at 1b8f240c, as above, with 8,000 tasks in flight and 12,000 for the bare ledger. The host withheld under a second.

| Thousands of effects a second | Turn 1 | 2 | 3 | Median |
| --- | --: | --: | --: | --: |
| 1b8f240c | 74 | 79 | 83 | 79 |
| Without the profile | 66 | 85 | 83 | 83 |
| With `--shards 2` | 85 | 76 | 106 | 85 |
| 0.6.0 | 67 | 90 | 80 | 80 |
| Valkey | 100 | 95 | 86 | 95 |
| The bare ledger | 682 | 655 | 638 | 655 |

**The peak has not fallen, and the goal is missed:** it is 0.83 of Valkey's, and 12% of the bare ledger's. Three pairs on five shared cores and tmpfs agree: 65, 60 and 63 for 0.6.0, and 67, 60 and 64 before the profile.
There the profile won each of three pairs: 76, 76 and 72 against 70, 73 and 69. The table above cannot show so small a gain, since one build's runs differ by a quarter. The run of two minutes was not repeated.

## The release

**The peak misses both goals, and a run of two minutes keeps all of it.** These are three turns at 0f14319e on a quiet 32-core machine, whose host withheld at most 5 s of CPU in a turn.
A short run lasts 4 s. The first two rows give the better of 8,000 and 12,000 tasks in flight, Valkey's the better of 3,000 and 8,000, and the others had 12,000.

| Thousands of effects a second | Turn 1 | 2 | 3 | Median | Ratio | Goal |
| --- | --: | --: | --: | --: | --- | --- |
| 0f14319e | 76 | 77 | 79 | 77 | | |
| 0.6.0 | 73 | 80 | 70 | 73 | Level, within its range | |
| Valkey | 87 | 90 | 101 | 90 | 0.86 of it | 1.5 |
| The bare ledger | 694 | 667 | 709 | 694 | 11% of it | 18% |
| 0f14319e for two minutes | 76 | 78 | 75 | 76 | 99% of the short run | 85% |

That 99% may flatter. A fresh node touches its heap's pages ahead of use, and a short run can fall into that time. It took 19% of the CPU in one profile of a node's first seconds, on crowded cores.
On the quiet machine an effect cost 56 to 63 µs in short runs and 58 to 61 in long ones. The earlier 60% came from a turn in which the host withheld 81 s.

### The compiler's profile stays

Two clusters ran side by side for 6 s, on their own cores and one disk, and changed places for every second pair.

| | Pair 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --: | --: | --: | --: | --: | --: |
| CPU µs an effect, with the profile | 56.0 | 61.4 | 66.2 | 68.1 | 73.2 | 62.6 |
| Without | 63.5 | 62.9 | 67.3 | 70.4 | 75.5 | 63.3 |
| Thousands of effects a second, with it | 78.9 | 72.9 | 68.8 | 68.2 | 61.6 | 71.0 |
| Without | 70.8 | 72.3 | 68.3 | 65.0 | 60.0 | 69.8 |

It won every pair, by a median of 2.7% of the CPU and 2.2% of the rate. That is little, but every node gains it, and only a cold build pays. `-pgo=off` spares a build that is not timed.

### What is left to the floor

The nodes use 4.4 to 4.7 of their 6 cores. In the profile of a node's first seconds, judging was over half of the shard's loop, and the Raft library did not show among the 130 largest costs.
So a cheaper entry would help [300 partitions](partitions.md) and [the fleet's garbage](garbage.md), and hardly this peak. None of these was built:

| Source | Share of a fresh node's allocations | Idea |
| --- | --: | --- |
| The store's batches and buffers grow by appending | 26% | Size them beforehand. Much of this may end once they have grown. |
| Followers' frames | 10% | The log keeps their bytes, so reuse needs a count of readers. |
| The library clones each proposal, data included | 6% | None without a change to the library |
| The log's scrubber takes a new buffer for each step | 5% | Keep one. |

| CPU µs an effect, on all nodes | At about 58 in all, by the first profile's shares |
| --- | --: |
| The rules | 10 |
| The front door, the queue, decoding and answers | 26 |
| Raft, following, the log and the state | 17 |
| Go's scheduler, and the rest | 5 |
| The bare ledger, for all its work | 6 |
| What 1.5 times Valkey would allow, on 4.5 cores | 33 |
