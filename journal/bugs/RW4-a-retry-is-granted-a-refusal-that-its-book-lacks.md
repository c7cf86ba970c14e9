# RW4: a retry is granted a refusal that its book lacks

Status: limit.

A step is refused a night for a room that it has yet to book. It catches that, books the room and dies. If the attempt ran at level 6, or had more than 1,100 booked calls, the book has no such refusal, and the retry added the night.

**Fix.** The ledger notes that the book has a gap. At level 6 the history shows that some claim was refused, though not which. The retry of such a step is DRIFT for a new call until it has accounted for its step's effects, and is listed if it gives up.

Refusing it every new call was rejected, since a step that met one CONFLICT before a crash could never finish. So was holding all retries of older tasks to their first order.
The first version also waited for the step's cancels to be repeated. But a worker that goes by what stands never repeats one, and could then never finish. That was seen by reading, and not in a run.

**What stays.** In these cases the retry is told the truth, but may make a call that its first attempt did not:

- At level 6, the refusal of a price's dry run and one that may pass left no note. The history is then that of a step which never made the call.
- The refused call is equal to one that the step was granted later. A retry that skips the refusal sends the same requests.
- The step went on only to take effects away, so its retry owes nothing.
- A declined item has `keep`, and is handed its second choice.

**Test.** `TestExhaustiveRetryWithAnIncompleteBookMakesNoOtherCall` leaves those out. At level 6 and three calls, half of all programs had 1,826 wrong runs of 46,317 before the fix, those cases included.
