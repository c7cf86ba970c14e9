# O711: a reconciled step is undone by its own swap

Status: fixed, for one swap in a slot.

A model tester found it. After the backup a step books a room, swaps it for a suite, and dies. Once the hotel's statement was applied, every retry was UNDONE.
With `replaces` on the suite's line, the retry booked the suite a second time.

**Cause.** No statement says who cancelled, so the cancellation counted as a person's. And imports did not enter their step's call book, so the retry's first call was handed the suite, which its second then swapped.

**Fix.** During a hold, a booking with its token and request follows its step's only earlier effect in that slot, if an operator has recorded that as cancelled. That is a guess, whose cost is [U703](open/U703-a-reconciled-retry-is-handed-a-room-that-has-ended.md).
An import that follows its step's own effect enters the book, with that effect.

A step that swapped twice stays UNDONE and listed, since the lines may be in any order. So does one whose lines lack their requests, or whose first room was in doubt at the backup (U706).

**Tests.** `TestARetryIsHandedBothHalvesOfItsImportedSwap`, `TestAStepStaysUndoneByAnImportedSwapThatItMayNotHaveMade` and `test/finds/operator/reconciled_step_is_undone_by_its_own_swap.py`.
