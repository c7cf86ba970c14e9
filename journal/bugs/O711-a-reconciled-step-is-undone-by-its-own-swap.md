# O711: a reconciled step is undone by its own swap

Status: fixed, for a line with `replaces`.

A model tester found it. After the backup a step books a room, swaps it for a suite, and dies. Once the hotel's statement was applied, every retry was UNDONE.
With `replaces` on the suite's line, the retry booked the suite a second time.

**Cause.** No statement says who cancelled, so the cancellation counted as a person's. And imports did not enter their step's call book, so the retry's first call was handed the suite, which its second then swapped.

**Fix.** The first one guessed that a booking had replaced its step's cancelled one. That handed a retry a room which the hotel had ended (U703), so the guess was withdrawn. A line without `replaces` leaves the step UNDONE and listed again.
An import that follows its step's own effect enters the book, with that effect.

A step that swapped twice stays UNDONE and listed, since the lines may be in any order. So does one whose lines lack their requests, or whose first room was in doubt at the backup (U706).

**Tests.** `TestARetryIsHandedBothHalvesOfItsImportedSwap` and `TestAStepStaysUndoneByAnImportedSwapThatItMayNotHaveMade`.
