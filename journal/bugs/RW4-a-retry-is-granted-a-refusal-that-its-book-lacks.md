# RW4: a retry is granted a refusal that its book lacks

Status: fixed.

A step is refused a night for a room that it has yet to book. It catches that, books the room and dies. If the attempt ran at level 6, or had more than 1,100 booked calls, the book has no such refusal, and the retry added the night.

**Fix.** The ledger notes that the book has a gap. At level 6 the history shows that some claim was refused, though not which. The retry of such a step is DRIFT for a new call until it has accounted for its step's effects, and is listed if it gives up.

Refusing it every new call was rejected, since a step that met one CONFLICT before a crash could never finish. So was holding all retries of older tasks to their first order.
The first version also waited for the step's cancels to be repeated. But a worker that goes by what stands never repeats one, and could then never finish. That was seen by reading, and not in a run.

**The rest is listed.** Four cases passed that test unlisted:

- At level 6, the refusal of a price's dry run left no note.
- The refused call is equal to one that the step was granted later.
- The step went on only to take effects away, so its retry owes nothing.
- A declined or refused item has `keep`, and is handed its second choice. At level 6, a batch with `keep` is OVER_BUDGET, and the step books Bob a lodge and cancels what the batch got, which is nothing.
  The retry's batch is handed two rooms, so it cancels one. A retry whose model has chosen other rooms sends the same batch, and must be handed them.

No ledger can refuse just these. Take a step that books the Ritz, is refused a call, cancels the Ritz and dies. If the refused call was for the Savoy, its retry must not get the Savoy.
If it was for a night, and the program goes by what stands and then books the Savoy, its retry must. The two histories are the same, and so is the retry's request.
So whatever the retry of a step with a gap makes or cancels is listed as UNCOMPARED, up to 64 calls of an attempt.

Three more signs now count as a gap. In a task from below level 7, a retry prices a call on an effect to which it has yet to come, or is told that it was misled.
In a full book, an effect follows a refusal, or takes the slot of a declined call. A retry with none of these signs is not listed, and nor is any first attempt.

Four calls showed one more family. A full book had a refusal, and lacked the later call that made room for it. Such a book now gives each of its refusals again, except in a stated loop.
That was at first only so if the step had gone on to make an effect. A fifth of the scope then had 16 wrong runs, whose steps had only cancelled something.
In some, a declined call was made anew and left the book, which was then full no longer. So such a call now gets its first answer if a refusal follows it.

A refusal that may pass left no note at level 6 either. It depends on calls that are under way, so to grant it in a retry is like a provider that relents.

**Tests.** `TestExhaustiveRetryWithAnIncompleteBookMakesNoOtherCall` now has those cases, and demands a listing for each. At three calls it had 548 wrong and unlisted runs of 157,406, and has none.
