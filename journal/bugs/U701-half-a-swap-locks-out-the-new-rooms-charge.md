# U701: half a swap locks out the new room's charge

Status: fixed.

A model tester found it on real nodes. O713 again: the new room's line has `replaces`, and the old room's cancellation is pending. The charge's line was UNMET, and the retry charged again.

**Cause.** An import's needs could not match a room that is CANCELLING.

**Fix.** A held ledger imports that charge too. It is listed unless it fits the rooms that stand (U709).

**Test.** `TestAChargeIsImportedThoughARoomIsStillBeingCancelled` and `test/finds/new-limits/half_swap_locks_out_the_new_rooms_charge.py`.
