# O719: a pending new room locks out the old room's charge

Status: fixed.

A model tester found it on real nodes. O713 again: the charged room had been replaced by one that is still pending. The old charge was UNMET in every run, and the retry charged 450 beside the 300.

**Cause.** The fix of O713 spared only a pending part.

**Fix.** A held ledger imports a charge whatever is pending among its needs, and lists it as unfounded.

**Test.** `TestAChargeIsImportedThoughAPendingRoomHasReplacedItsOwn` and `test/finds/operator/pending_new_room_locks_out_the_old_rooms_charge.py`.
