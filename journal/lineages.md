# Lineages, and loose ends that are computed

## The problem

In 0.6.0 nothing stood for "the room" or "the payment". Each was a chain of claims, and eight flags said what was listed or might yet be.
Every path that ended a claim had to pass those on, and each path that forgot left a trip unpaid and unlisted. One generated trip in fifty did
([K130](bugs/K130-charge-is-lost-from-sight-after-its-room.md)). Each cure added a flag, and one had to be undone ([K122](bugs/K122-paid-swap-is-listed-as-unpaid.md)).
[loose-ends.md](loose-ends.md) has that design, and [docs/loose-ends.md](../docs/loose-ends.md) today's rules.

## What a model found first

The rules were first written as 741 lines of Python, in which a lineage is a list of calls and every listing is a function of those.
It passed 91 scenarios and 12,000 random trips. With sound providers about 6% of those trips were listed, most of them needlessly.
Of 399 transcripts of 0.6.0, 195 agreed with it to the end, 137 until something that it lacked, and 67 differed. Its first draft passed every
scenario and still allowed a second refund that the transcripts caught. So the rules were changed in place, and kept their answers except where listed below.

## Where a listing is kept

| Option | Verdict |
| --- | --- |
| Work it out at each read, as the model does | The list of waiting claims spans a partition, and a big task's settled claims are not in memory. Each read would scan. |
| Work it out in the fold | A history would mean different things in different releases, and followers that keep bytes could not tell which tasks are live. |
| **Work it out after each move, and record the result** | Built. Indexes, summaries and takeovers stay as they were. |

A claim now has a `want`, which is an input, and `ends`, which are results. `lossOf` gives LOST and UNPAID, and `misfitOf` gives UNFOUNDED.
Paths no longer pass anything on: they say who chose to do without an effect, and `followMove` asks again for the lineage and its dependents.

Three results are not pure. A base that has gone is dropped from a claim's bases, which is how a loss with 10,000 dependents keeps its place between commands.
So that result is kept until the claim is rebased, which is sound because nothing that has gone comes back. STEP_DIED is raised at the end of an attempt and
withdrawn at the next, and OVERDUE by a cursor over the list of effects. To compute either, every step or effect would have to store a person's acceptance.

## Stored tasks

The model's design had a conversion fact for each task, and a sweep. Neither was needed. The eight flags map onto `want` and `ends` bit for bit (`stored_ends.go`):
lost, unpaid and moot mean wanted, and anything else that has gone was given up. So an old task opens with its listings, and an upgrade lists nothing.
The same bits are written at level 4, so a leader of 0.6.0 can take over in the middle of a roll. What it could not read is in notes, from level 5 on.

A lineage is named by its first grant, and its members are found again at a load. A lone booking stores nothing for it: 20,000 plain effects still take 22,738,807 bytes.
A `Begin` with `requires` keeps them as its fact's payload. On the step they would have cost memory, and in the graph they would have made every such task a big one.

## Answers that changed

| Change | Why |
| --- | --- |
| A cancelled charge is UNPAID for the next room, and keeps its refunds, even if its step finishes after booking that room. | Nobody chose a free room. |
| A need by token follows swaps and replacements, unless the new room has a new charge. | K130, without K122 |
| A correction or a report of another amount unfounds a charge. | It was the one change that did not. |
| A charge with no needs is listed when an earlier booking changes. It binds no step, and a repeat is still handed it. | Refusing would stop programs that never stated needs. |
| An amendment with no needs frees its step only if it comes to the new price. It then also leaves the list. | See [LE2](bugs/LE2-any-amendment-lets-a-step-finish.md). The model lets old programs finish and lists them, but the simulator's audit then needs an exemption. |

The model keeps a charge wanted for ever if `cancel_on_loss` took it with its room. Here a step that finishes with nothing left to pay for does without it.
Otherwise a trip that was called off would pass its goodwill refund to one booked a month later.

## Deadlines

The store already listed closed tasks by the time of their upkeep, so a deadline is one more such time, and needs no timer in a leader's memory.
The price is that followers fold such a task instead of keeping its bytes, until the deadline has passed, and that the sweep comes every 2 seconds.

- `within_ms` exists because a retried job that computes "now plus 15 minutes" would be CONFLICT with its own first try.
- Only time that was seen to pass counts, as for retention. A clock that jumps a day would otherwise cancel every unpaid trip.
- The model cancels only at the instant of the deadline, and lists for good if any call is open then. Here it waits for calls that could meet the deadline, and cancels when they fail.
- An `at_ms` outside 2001 to 2286 is refused. A time in seconds would have cancelled the task at once.

## What went wrong

- The first version cleared UNFOUNDED only when a claim changed its state. A charge that had gone and was then told of a lost base was listed as unfounded. The transcripts showed it.
- A lineage was taken for a chain. The independent model found in 2 of 2,000 trips that it can fork: a step may follow an old room by token after another has taken its slot. Members are now linked in the order of their grants.
- A room that was merely claimed counted as something to pay for. Nothing looks again at a grant, so the result depended on when it was asked: 15 of 2,000 trips. Only committed rooms count.
- A Finish did without every charge that had gone with its room, which wrote 238 KB for one big step. It now looks at the step's first 64 cancellations, and at all that are listed.
- A refusal as UNDONE was noted only if the step had acted. It may act afterwards.
- The payment that met a deadline was shown as OVERDUE in its own answer.
- The simulator's first audit of deadlines began while one was still to pass, and failed 1 of 3,000 seeds over a rightful cancellation. It now waits for each.

## The audit

| It was | It is |
| --- | --- |
| An amended charge might stay unfounded after its step had finished. | None may. With the old rule 7 of 300 seeds fail. |
| A failed refund might be listed as CANCEL_UNPROVEN, and so might any part of a sale that had ended. | Only an amendment may. A refund whose failure is reported after the cancellation must be. That comes up in about 1 seed in 750. |
| A close might spare a charge for a sale in any slot that its base was ever amended to, or that had ever matched its needs. | Only for the slot of the amendment that changed the base, and for what matches now. |
| No trip's payment might stay listed. | It may, as UNFOUNDED, if an earlier booking was cancelled at its provider. |
| CANCEL_REFUSED needed a sale that cannot be undone. | Or one that stands, whose replacement was asked for before a close that keeps. See [unwanted-chores.md](unwanted-chores.md). |

## What is left

`carried.go` stays. It lets a retry repeat an amendment with no key across its own replacement. A lineage could answer that only from level 5, and only for claims
granted since, so a retry in the middle of an upgrade would refund twice. A claim has 30 flags, beside its `want`, `ends`, `origin` and `evidence`.

Of 1,500 generated trips, none broke a law of the books unlisted, and none whose only faults were crashes, prompt retries and lost replies was listed.
