# U709: an early import refunds a good charge

Status: fixed.

A model tester found it on real nodes. The new room's charge was imported while the old room was being cancelled. It stayed unfounded, so the retry refunded it and charged again. It came with the fix of U701.

**Cause.** That fix dropped the whole need.

**Fix.** The charge rests on the rooms that stand, if their amounts agree.

**Test.** `TestAChargeIsImportedThoughARoomIsStillBeingCancelled` and `test/finds/new-limits/early_import_refunds_a_good_charge.py`.
