# O713: a pending addition locks out the room's charge

Status: fixed.

A model tester found it on real nodes. After the backup a room was charged, and then got an addition that is still pending. The charge's line was UNMET in every run, so its step charged again. It came with the fix of O610.

**Cause.** An import's needs had to be final, as a new claim's must.

**Fix.** A held ledger imports the charge, and lists it as unfounded, as when its room has gone.

**Test.** `TestAChargeIsImportedThoughItsRoomHasAPendingAddition` and `test/finds/operator/pending_addition_locks_out_the_rooms_charge.py`.
