# Checking 0.7.0 from outside

The checkers are models that wrote none of the product. The last check was of 3e248eb0, which had partial fixes of RU32 to RU34. Those were taken back before the release.
It found no lost write, no duplicate and no stale read. But [neither `wayfarer` nor `test/promises` passed](#what-failed-in-the-last-check).

## Method

Each node had TLS, keys, a network namespace of its own, and a FUSE disk that loses some or all unsynced writes in a power cut.
Workers used the Go, Python and TypeScript SDKs, built outside the checkout. Each delivery of a step went to any of them, and chose its hotel and price anew. A fifth came twice, and workers were killed and paused.
Turns went through `PerformTurn` and the adapters for Pydantic AI and the Vercel AI SDK.

A fencing, an idempotent and a lookup provider failed before and after acting, and knew nothing of slots. At every node, a probe raced the others for one slot.
One process recorded every job, answer and provider call. At the end it cut the power of all nodes, and read every task back. The rig is not in this repository.

## The promises, and how often each was tried

| Promise | What the record must show | Tries |
| --- | --- | --: |
| 1. Writes survive | Each acknowledged attempt, decision, commit, cancellation and result is there at the end, also for steps of one call. | 69,826 |
| 2. One effect in a slot | That holds at each moment, in the ledger and at the providers. Each call has a granted token and amount. | 66,724 |
| 3. Fencing | Epochs rise. No zombie commits, and no step is done with a claim open. | 61,884 |
| 4. Reads | A read is a prefix of the last, in commit order. It has all that anybody knew before, and nothing from its future. | 61,958 |
| 5. No guesses | A node with no majority answers nothing. No claim is granted beside one in doubt. | 21,123 |
| The law | "Done" is so at the providers, and an undone step is never told it. | 22,169 |
| Money | Captures, releases, additions and refunds fit their sale, and happen once. Budgets hold, and entries add up to the books. | 19,155 |
| Turns and approvals | No charge follows a failed room. A yes pays only for what was seen, and is stale only after a change. | 1,615 |
| Webhooks | A refund from outside that is delivered twice is recorded once. | 288 |
| Closes | Nothing stands after a close that cancels, and no later step is done. | 247 |
| Accounts | No limit is passed, no exclusive slot is shared, and `used` is exact. | 1,660 |
| The feed | A reader in each SDK misses no entry, gets no second replay, and is caught up when told so. | 234,324 |
| Keys | Revoked and limited keys are refused, and see no other provider's payloads or other namespace. | 10,158 |
| A planned switch | Once the new cluster has served, the old one never does. | 7,366 |

None was broken. The rig's own trips all ended, with nothing open or listed. No node exited by itself, and nothing was held.

These are three runs of five minutes: three nodes beside `wayfarer`; five nodes beside `test/promises`; and 22 switches with 27 interruptions.
They had 4,428 trips, 15,176 effects, and about 8,000 deliveries in each SDK.
The last two also had pending effects, failed refunds, refunds from outside, groups and closes. The second revoked keys while a node was down or cut off.

| Fault | Times |
| --- | --: |
| One, most or all nodes killed, or one stopped | 25 |
| One or all paused | 13 |
| A node cut off, both ways or one way, from its peers, one peer or its clients | 21 |
| A power cut of one, most or all | 18 |
| A disk wiped | 12 |
| An old disk, or one from before a switch | 27 |
| A worker killed or paused | 115 |

## What failed in the last check

**`test/promises` reported one task in 180,643 events as not linearizable.** A `Begin` ended as `canceled` after 40 ms, and the model has no such answer. The run was not repeated.

**The saturated fleet's generator ran late,** by up to 3.4 s, so `wayfarer` failed the run. Every item of its audit was 0.
It offers 1,500 effects a second with leases of 2 s, while a fault comes about every 11 s. It shares four cores with the nodes, their disks and the rig.
On c9bf0bb8 the same seed and workload [stalled](bugs/QC7-a-saturated-fleet-stalls.md).

| | c9bf0bb8 | 3e248eb0 |
| --- | --: | --: |
| Longest time with almost no commits | 3 minutes | About 15 s |
| Effects audited | 95,343 | 567,693 |
| Unfinished steps | 65,380 | 0 |
| Strays, and trips with wrong money | 5,078 and 1,319 | 0 |
| Healthy attempts fenced | 81,029 | 18,892 |
| The generator's worst lateness | 21 s | 3.4 s |

The first audit printed only effects yet to be adopted, and bookings yet to be paid. In the second run, new work's p99 wait was 25 s.
Nothing was changed to cure the stall, so one run without it does not show that it has gone.

## What failed in the check of c9bf0bb8

That had 4,485 trips, and a run with 100 partitions on one shard. It broke no promise. Besides the stall, `test/promises` reported two tasks.

- One was a false alarm, since its model lacked the rule of QB27. Another author added that.
- The search for an order of 530 operations ran out of time. It had placed an unanswered `Finish` at once, and only a BUSY 21 s later showed that this was wrong.
  The search now learns that from the BUSY, and finds an order in 0.05 s. That only rules orders out, as a second reader confirmed.

## The checks can fail

Each of 51 rules caught a record that was doctored against it. The three for webhooks and closes were not tried that way. With disks that ignore the log's syncs, the run failed: the nodes noticed, and stopped serving.

I also planted two of `test/planted`'s bugs in real nodes. A feed that skips a standby's archives was caught at once. **A stale leader's read was missed,** since each probe waited behind its own write.
The rig now books at another node, and then reads at the failing one over an open connection. That caught it nine times in 25 s.

## Before the last fixes

Ten runs from 653dab8b on had 7,811 trips, and 62 switches with 77 interruptions at the seal or the move. The command was killed, paused, cut off and run twice, and either cluster's nodes failed.
One rule failed once, by the rig's fault: its queue dropped a delivery whose twin had been refused, so a claim stayed FOUND and listed. The queue now retries it, and another model checked that change.
In a rehearsal, the rule against reads from the future knew no time for a refund from outside. It now takes that of the first webhook. Nobody else has checked that change.

| Tried | Result |
| --- | --- |
| `reconcile --bar-before` | Two duplicates, [QC1](bugs/QC1-reconcile-bars-a-hold-that-needs-no-line.md) and [QC2](bugs/QC2-reconcile-gives-a-line-to-an-earlier-call.md). Both are fixed. |
| Eleven restores under load, by the manual | A refund was taken back, [QC4](bugs/QC4-restore-takes-a-refund-back.md), now fixed. In the last two, `reconcile` left 9 of 643 trips to a person. |
| Random steps' retries against their crash-free runs | [QC3](bugs/QC3-retry-adds-again-after-meeting-its-replacement.md) and [QC5](bugs/QC5-retry-keeps-its-earlier-choice.md), both fixed. [RU32](bugs/RU32-retry-pays-for-its-later-change.md) and [RU33](bugs/RU33-retry-swaps-the-hold-that-it-had-kept.md) were fixed later. |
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
| Python's race of a takeover with the mark | Stricter. It keeps its 300 trips and its checks, and adds 300. |
| The second scene of RU28, and `test/model` for RU32 to RU34 | As exact as before. The scene ends with the same books, but now cancels and repeats a charge on the way. Again one author changed both model and ledger. |

## Not covered

- The fixes of RU27, RU30 to RU34, SB10, SB11, KY10 and KY11, and a second try of QC1 to QC5. No recorded trip aims at them.
- Separate machines, real power cuts, wrong clocks, damaged disks, upgrades, and joins or removals. A forced promotion of a standby that has tasks.
- The brief's peak. The recorded trips made 13 to 20 effects a second in each run.
- Through the three SDKs: fees, several currencies and deadlines. The other adapters, and the MCP proxy.
