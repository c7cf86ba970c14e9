# U711: an early import rests on a room without its change

Status: fixed.

A model tester found it on real nodes. A room's discount or swap was in doubt at the backup, and had been made. The bank's statement came first, and its line was imported on the room as it was. The retry was UNFOUNDED, or refunded and charged again. It came with the fix of U707.

**Cause.** That fix passed over any need in doubt.

**Fix.** It does so only if the amount is just the price of the other bookings. Otherwise the line is refused until the hotel's statement has come.

**Test.** `TestAChargeIsImportedBesideARoomInDoubt` and `test/finds/new-limits/early_import_rests_on_a_room_without_its_addition.py`.
