# U703: a reconciled retry is handed a room that has ended

Status: fixed.

A model tester found it, and it came with the fix of O711. After the backup a step books a room, the hotel cancels that, and the next attempt books another. After the restore and `reconcile`, a retry that asks for the first room is handed it.
Its next new claim or its `Finish` is STALE, so no call is made on that belief and the step cannot finish on it. The retry after that is right.

**Cause.** The statement has the same three lines as for a step that swapped its own room, and O711's fix takes it for that. A line names no attempt, and does not say who cancelled.

**Fix.** The guess is withdrawn. A step is handed its reconciled swap only if the new room's line has `replaces`. Without that it is UNDONE and listed, which is [O711](O711-a-reconciled-step-is-undone-by-its-own-swap.md) again, and safe.

**Test.** `TestARetryIsHandedBothHalvesOfItsImportedSwap`.
