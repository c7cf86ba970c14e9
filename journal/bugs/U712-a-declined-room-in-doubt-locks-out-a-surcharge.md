# U712: a declined room in doubt locks out a surcharge

Status: fixed.

A model tester found it on real nodes. A booking of other nights was in doubt at the backup, and was declined. A later surcharge of 40 was UNMET, and its retry added it again. It came with the attempt to fix U711.

**Cause.** That attempt passed over a need in doubt only if the line's amount was the price of the other bookings.

**Fix.** It is undone.

**Test.** `TestAChargeIsImportedBesideARoomInDoubt` and `test/finds/new-limits/declined_room_in_doubt_locks_out_a_surcharge.py`.
