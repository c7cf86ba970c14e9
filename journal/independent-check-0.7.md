# Checking 0.7.0 from outside

The checker is a model that wrote none of the product. Its last check was of c9bf0bb8, after the last fixes.
That found no lost write, no duplicate and no stale read. But [a saturated fleet stalled, and `test/promises` did not pass](#what-failed-in-the-last-check).

## Method

Each node had TLS, keys, a network namespace of its own, and a FUSE disk that loses some or all unsynced writes in a power cut.
Workers used the Go, Python and TypeScript SDKs, built outside the checkout. Each delivery of a step went to any of them, and chose its hotel and price anew. A fifth came twice, and workers were killed and paused.
Turns went through `PerformTurn` and the adapters for Pydantic AI and the Vercel AI SDK.

A fencing, an idempotent and a lookup provider failed before and after acting, and knew nothing of slots. At every node, a probe raced the others for one slot.
One process recorded every job, answer and provider call. At the end it cut the power of all nodes, and read every task back. The rig is not in this repository.

## The promises, and how often each was tried

| Promise | What the record must show | Tries |
| --- | --- | --: |
| 1. Writes survive | Each acknowledged attempt, decision, commit, cancellation and result is there at the end, also for steps of one call. | 73,952 |
| 2. One effect in a slot | That holds at each moment, in the ledger and at the providers. Each call has a granted token and amount. | 68,981 |
| 3. Fencing | Epochs rise. No zombie commits, and no step is done with a claim open. | 65,622 |
| 4. Reads | A read is a prefix of the last, in commit order. It has all that anybody knew before, and nothing from its future. | 65,690 |
| 5. No guesses | A node with no majority answers nothing. No claim is granted beside one in doubt. | 22,477 |
| The law | "Done" is so at the providers, and an undone step is never told it. | 23,110 |
| Money | Captures, releases, additions and refunds fit their sale, and happen once. Budgets hold, and entries add up to the books. | 20,265 |
| Turns and approvals | No charge follows a failed room. A yes pays only for what was seen, and is stale only after a change. | 1,842 |
| Accounts | No limit is passed, no exclusive slot is shared, and `used` is exact. | 2,098 |
| The feed | A reader in each SDK misses no entry, gets no second replay, and is caught up when told so. | 237,058 |
| Keys | Revoked and limited keys are refused, and see no other provider's payloads or other namespace. | 10,339 |
| A planned switch | Once the new cluster has served, the old one never does. | 6,823 |

None was broken. The rig's own trips all ended, with nothing open or listed. No node exited by itself, and nothing was held.

These are four runs of five minutes: three nodes beside `wayfarer`; five nodes beside `test/promises`; 100 partitions on one shard; and 17 switches with 20 interruptions.
They had 4,485 trips, 15,432 effects, and about 8,500 deliveries in each SDK.

| Fault | Times |
| --- | --: |
| One, most or all nodes killed, or one stopped | 35 |
| One or all paused | 16 |
| A node cut off, both ways or one way, from its peers, one peer or its clients | 30 |
| A power cut of one, most or all | 23 |
| A disk wiped | 13 |
| An old disk, or one from before a switch | 24 |
| A worker killed or paused | 157 |

## What failed in the last check

**A saturated fleet stalled. This is not traced.** `wayfarer` offered 1,500 effects a second with leases of 2 s, while a fault came about every 11 s. It shared four cores with the nodes, their disks and the rig.
From 80 s on it committed almost nothing for three minutes, and it had not recovered 90 s after the last fault. The nodes logged that they were overloaded, and served the rig's namespace meanwhile.

Its audit of 95,343 effects failed, with 65,380 unfinished steps, 5,078 strays and 1,319 trips with wrong money. Those that it printed were effects yet to be adopted, and bookings yet to be paid.
Every other item was 0, and 81,029 healthy attempts were fenced. My guess is that each `Begin` outlasted its lease, and that the retries kept the queue full. The generator was starved too, and up to 21 s late.
A run of the first two minutes, made to get stacks, did not stall. Earlier runs at 250 and 400 a second had clean audits, though the second started its trips late.

**`test/promises` reported two tasks in 143,838 events.**

- A step had adopted a room and been released. Another cancelled that room, the retry was UNDONE, and the ledger listed the step's own booking. That is the rule of QB27, which this checker's model lacks.
  So I read it as a false alarm. Another author then gave the model that rule, and the whole task passes.
- The search for an order of another task's 530 operations ran out of time. It is undecided.

## The checks can fail

Each of the 51 rules caught a record that was doctored against it. With disks that ignore the log's syncs, the run failed: the nodes noticed, and stopped serving.

I also planted two of `test/planted`'s bugs in real nodes. A feed that skips a standby's archives was caught at once. **A stale leader's read was missed,** since each probe waited behind its own write.
The rig now books at another node, and then reads at the failing one over an open connection. That caught it nine times in 25 s.

## Before the last fixes

Ten runs from 653dab8b on had 7,811 trips, and 62 switches with 77 interruptions at the seal or the move. The command was killed, paused, cut off and run twice, and either cluster's nodes failed.
One rule failed once, by the rig's fault: its queue dropped a delivery whose twin had been refused, so a claim stayed FOUND and listed. The queue now retries it, and another model checked that change.

| Tried | Result |
| --- | --- |
| `reconcile --bar-before` | Two duplicates, [QC1](bugs/QC1-reconcile-bars-a-hold-that-needs-no-line.md) and [QC2](bugs/QC2-reconcile-gives-a-line-to-an-earlier-call.md). Both are fixed. |
| Eleven restores under load, by the manual | A refund was taken back, [QC4](bugs/QC4-restore-takes-a-refund-back.md), now fixed. In the last two, `reconcile` left 9 of 643 trips to a person. |
| Random steps' retries against their crash-free runs | [QC3](bugs/QC3-retry-adds-again-after-meeting-its-replacement.md) and [QC5](bugs/QC5-retry-keeps-its-earlier-choice.md), both fixed. [RU32](bugs/RU32-retry-pays-for-its-later-change.md) and [RU33](bugs/RU33-retry-swaps-the-hold-that-it-had-kept.md) are open. |
| Two or three old disks at either cluster, after a switch | No second grant |
| Erasure, with backups killed and nodes wiped | None of 96 erased tasks stayed in a backup, a node or a standby. The search found all 104 others. |
| A calm failover with 100 partitions on a shard | The slowest write waited 0.1 s after a kill, 0.4 s after a pause or a cut, and 0.7 s after a cut one way. With 12 partitions it was about the same. |
| Variants of RU23 to RU26 and RU29; refunds repeated by each SDK's check (QB40) | All right |

## Tests that were changed since 653dab8b

I read these changes, and did not run them.

| Change | Verdict |
| --- | --- |
| Search, reconciling, signatures, storage and pacing | As strict or stricter |
| Fixtures ignore the ids of turns after a restore | The manual says that a restore voids them, and the earlier fixtures have none. |
| Half of the simulator's tiny seeds doze, where all did | It covers both ways, each half as often. |
| Three corrections to the new test of a restore under load | The test was wrong each time. |
| `test/model`, for RU28, RU31, QC3, QC5 and its own mistakes | Each keeps the law, and still predicts one answer. One author changed both model and ledger, so their agreement proves less. |
| An outside checker's rule for a close that keeps | It was **weaker**, with a second of slack. It now has 50 ms. |
| Three outside cases, and the outside trips | They demand the same, but their programs were rewritten for purposes, `input` and accounts. |

## Not covered

- Separate machines, real power cuts, wrong clocks, damaged disks, upgrades, and joins or removals. A forced promotion.
- The brief's peak. The recorded trips made about 13 effects a second in each run.
- Through the three SDKs: pending effects, reports, fees, groups, currencies, deadlines and closes. The other adapters, the MCP proxy, and RU27.
- A key that is revoked while nodes are cut off.
