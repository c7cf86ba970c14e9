# U711: an early import rests on a room without its change

Status: open.

A model tester found it on real nodes. A room's discount or swap was in doubt at the backup, and had been made. The bank's statement came first, and its line was imported on the room as it was. The retry was UNFOUNDED, or refunded and charged again. It came with the fix of U707.

**Cause.** That fix passed over any need in doubt.

**Tried.** Passing over it only if the amount is just the price of the other bookings. That refused every surcharge beside a declined room, which was then made twice (U712). So it was undone.
Left to try: pass over only a claim in doubt that amends or replaces nothing.

The money comes out right or the task is listed. Reconciling bookings first, as the manual says, avoids it.

**Test.** `test/finds/new-limits/early_import_rests_on_a_room_without_its_addition.py`, which is expected to fail.
