# The server's rules for whole trips

The ledger guarded each effect alone. When a hotel was replaced, the old charge stood. A stay could not be extended, and a
debit that answered "pending" blocked its whole trip. The rules that mend this are in [protocol.md](../docs/protocol.md#needs).
This is why they have their shape, and what testing them found.

## Choices

**One graph for each task, and most have none.** Needs and successions are facts of one new kind, folded into a graph that names
claims by their offsets. So a base can stay in the archive, and a task that uses none of this has a nil pointer. The graph is
part of the summary and never shrinks, at an estimated 150 bytes of memory for each claim in it.

**A loss is a fact, and dependents hear of it 64 at a time.** Upkeep commands do the rest, as for a long close. The step that ended
the base cannot finish while any dependent has yet to hear.

**A report finds its task by the end of its token.** An index of tokens would have added a write to every effect.

## Rules that were unsafe as designed

| The design | What goes wrong | The rule now |
| --- | --- | --- |
| A pending effect is COMMITTED. | The commit of a swap cancels the old room, and the new one may yet fail. | A pending swap stays in doubt, at the price of shutting the gate. |
| "Ended" is final and frees the slot; for an amended token it goes to a person. | The latest amendment's token is as ambiguous as the older ones, in every state. Freeing the slot booked a second room in the simulator. | It frees no committed chain. In answer to a cancel it counts as CANCELLED. |
| An amendment reserves only its increase. | The base may end during the call, and others spend what it freed. | The reservation follows the base. |
| The old slot stays held until the new claim ends. | A step that dies after its cancel, and is never retried, would hold it for ever. | It is held only while an attempt is live or the new call is open. |

No rule was shown to be needless.

## What testing found

The rules were written before their tests. A second reading and the text scenarios found these. Each was seen in a
scenario's output before it was mended:

- ENDED for a base with an open amendment was lost, and a further amendment cleared a dispute.
- ENDED for an amendment that was being cancelled dropped the cancellation, while the original stood.
- A pending amendment that had failed stayed pending for ever, and a disputed effect still met needs.
- UNDO_FAILED under the original token of a chain was refused.
- BARRED voided a swap that the provider had already accepted.
- A pending `Commit` overwrote the receipt and amount of a confirmation that came before it. A fenced attempt's pending receipt for a swap was dropped.
- A `Fail` was CONFLICT if the webhook for the same failure came first.
- A replacement that needed its own base cancelled it, and could then never be granted.
- A group with one reused `claim_id` was refused after the members before it had been granted.
- A close counted one effect twice as cancelled, and its count of kept effects could wrap to 2^64-1.

These were found by reading, and have tests:

- A group could pass the limits on a step's decisions and on a reply. Intents could name 31,000 bases in one claim.
- A dependent that had lost two bases blamed only the first, so the step that ended the second could finish.
- Every change to a task with upkeep to do asked for one more, so a busy task could put all of it in one round.
- A call that lost its base counted as two grants in the estimate of its provider's capacity.

The simulator's model was written apart from the scenarios. With the rules as first written, 22 of 4,000 seeds failed, one of
them by a mistake in its own check. Those that were traced all lay where late word meets a change:

- The lost ENDED above.
- ENDED for a pending amendment that was CANCELLING or DUPLICATE freed the slot while the original stood. Two seeds booked twice.
- ENDED for a COMPENSATED claim was dropped, and an UNDO_FAILED that it had overtaken then listed an effect that was gone. The
  second reading had seen that the order of the two mattered, and wrongly let it pass as the safe side.

It also found that the listed age of an unfounded or disputed effect began again with each leader. That time is now logged.

Larger sweeps found two more, about one seed in 20,000 each. A late UNDO_FAILED was refused if a check had said KEPT and the effect had been
amended since. And a repeated grant showed its tool a pending amendment of its base.

## Cost

For 20,000 effects that use none of this, in `internal/server/ledger` (`TestAnEffectThatStandsAloneCostsNoMoreThanItDid`):

| tasks of | | reads | puts | bytes of history | allocations | bytes allocated |
| --- | --- | --: | --: | --: | --: | --: |
| 5 effects | before | 0 | 4,000 | 22,738,807 | 244,022 | 64.3 MB |
| | after | 0 | 4,000 | 22,738,807 | 244,038 | 66.9 MB |
| 20,000 effects | before | 181 | 61,488 | 22,908,516 | 357,428 | 76.4 MB |
| | after | 181 | 61,488 | 22,908,516 | 357,439 | 79.0 MB |

The counts of allocations differ by as much from run to run. The bytes do not: an effect allocates about 128 more, since claims and
the API's messages have more fields. Time was not measured.

With 10,000 dependents of one base, no command made over 132 reads or wrote over 3,456 bytes of facts. Two things still grow with
the number that are listed: `Finish` looks at each in memory, and loading the task took 11,400 reads, as it reads every open claim.

## Wrong guesses

- That the ledger could tell a cancel's ENDED from a slow check's by the claim's state. A repeated check's finding can
  arrive after the cancellation has begun, so the chore's id now says which it answers.
- That a group's only late refusal, a reused `claim_id`, meant that all its members had been granted before.
