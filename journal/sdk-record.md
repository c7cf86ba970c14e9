# The record of the three SDKs

[The rig](../test/checks/README.md) comes from a model tester's, which had Python and TypeScript workers and followed 0.6.0. Its author, a model too, wrote none of the product.

## Options

| Option | Result |
| --- | --- |
| Drive the SDKs from the core tester's load | That predicts each answer from one thread's reads, which racing workers do not allow. Its disks and links are used. |
| Only trips that follow the manual | Their money is easy to judge, but they seldom meet fences, drift or closes. They are the rig's second load. |
| Keep the old load and its rules, and add Go | Chosen, since the old rules were written by somebody else, and had failed. |

## Why the old rig fails

Unchanged, at 33df3763, it had 534 complaints. [VF4](bugs/VF4-the-workers-check-follows-an-old-protocol.md) gives the cause of each kind.

## What differs from it

The contested tasks, their rate, the providers' and workers' faults, the 240 s and the least counts are as they were.

| Change | Why |
| --- | --- |
| Steps give `allow_undone`. | They catch declines on purpose. |
| The person also settles an idempotent claim in a task that was closed with a cancel, and a lookup claim whose token was unread. | The manual leaves both to a person. |
| A payment may be UNFOUNDED, if a booking that was granted before it was cancelled after it. | [Loose ends](../docs/loose-ends.md#unfounded) |
| A released step may be STEP_DIED, if it was rightly UNDONE or lost an effect that it was handed. | [Stopped steps](../docs/loose-ends.md#stopped-steps) |
| A room may be LOST, if a worker had its cancellation before a close was answered, or its step was then rightly UNDONE. | N106 and VB4 |
| A room may be LOST, if its replacement was granted and its tool ran, the provider booked nothing, the caller was told so, and the step finished. | [VB4](bugs/VB4-a-failed-replacement-leaves-no-room.md). Steps give `allow_undone`, and stop after five choices. |
| A finished step counts on what any of its attempts was handed. | [The protocol](../docs/protocol.md#keeping-a-trip-right) |
| There are ten kinds of node fault, for six. They stop after 240 s, and not at the end of a round, so each comes two or three times, for six. | Cuts and power cuts, within eight minutes |
| A missed forgery, an unlisted error, a call that hangs and a worker that exits each fail the run. | They were only printed. |
| A listed claim is also compared with the providers' books, and "done" with later cancellations. | Both were left out. |

## Wrong guesses

- I took a refund's step for one that no change can overtake. In a race it makes its refund, is STALE at its finish, and is UNDONE once that charge is replaced. The refund stays refunded, and the checker demands that.
- I meant to allow every LOST room whose replacement had failed. The narrower rule then showed [K901](bugs/K901-dearer-replacement-loses-its-room.md), where the ledger itself refuses the replacement.

## Runs

| Commit | Seed | Tasks | Grants | Node faults | Worker faults | Complaints |
| --- | --: | --: | --: | --: | --: | --- |
| ecfad999 | 1 | 2,433 | 14,411 | 25 | 188 | One, K901 |
| b9caeab5 | 1 | 2,449 | 14,507 | 26 | 219 | Three for [K903](bugs/K903-goodwill-during-a-change-stops-it.md), and one that is not settled |
| 3b3f918d | 1 | 7,278 | 42,976 | 76 | 562 | One, and two missed forgeries. All were the checker's. |
| f2ce3521 | 1 | 7,281 | 43,119 | 80 | 530 | None. One room was LOST to a replacement that its provider failed. |

In the one that is not settled, a worker began a cancellation 15 ms after a close that keeps had been answered, and the room is LOST. It was probably handed the chore just before the close.
The history does not show hand-outs, so the record cannot tell. The rule is unchanged.

The first two runs caught every forgery that fitted a task. The two for LOST rooms fitted none. They took 7 and 9 minutes on three cores, since a step that never ends is given 150 s.

The third had 720 s of faults. A step's fifth choice replaced a room, the provider declined it, and the step finished. The room was LOST, as the manual says, but the checker allowed that only after an UNDONE or a close.
The missed forgeries gave a false UNDONE to a step that also had a true one, and one true one satisfied the checker. Now each must have its cause. With these two changes the same record passes.

## 0.9.0

A model that wrote none of the product ran the rig once, at 96ecd543. The judge was unchanged, and the contested tasks now state purpose and currency.

    test/checks/sdks/run --seed 1 --keep DIR

It had 2,481 tasks, 14,726 grants, 28 node faults and 193 worker faults. There was no complaint, and every forgery that fitted a task was caught. The three for LOST rooms fitted none.
Later fixes to the retry rules and the SDKs (TA1 to TA6, TB1 and on) came after this run.

| What the README and docs/promises.md promise | Evidence in the record |
| --- | --- |
| 1. Acknowledged writes survive. | 15,342 commits and adoptions, read back after a last power cut |
| 2. One effect in a slot | No duplicate in the providers' books. 41 calls broke their provider's bound, and were cancelled. |
| 3. A superseded epoch never commits. | 63 commits and 103 finishes by zombies, of which none counted |
| 4. Reads are linearizable. | 25,713 reads |
| 5. Nothing is guessed. | 2,160 requests with no majority, and 1,592 retries that needed a provider's answer |
| A trip ends right, or is listed. | 416 sales have exact money. 89 whose steps raced are listed. Each listing of a contested task has its cause. |
| No step is done over a cancelled effect. | 147 answers of UNDONE, each with its cause |
| Changes leave one booking, a keyed refund is made once, and the entries add up. | The same 505 sales |
| A close lists what it leaves. | 278 closed tasks |

The record does not judge loops, rollbacks, approvals, pending effects, reports, wrong clocks, changes of a late-call bound, or an effect with 10,000 dependents.

The fleet also ran once through a rack's loss, at b434714c, with `bench/fleet.sh BIN` on 12 cores of a busy host. Its audit was clean, and no healthy attempt was fenced.
It made 5,468 effects a second, and 99% of the orphaned claims were resolved in 9.0 s. New work's p99 was 54 ms in the 30 s before the loss, and 51 ms in those after it.
