# U711: an early import rests on a room without its change

Status: fixed.

A model tester found it on real nodes. A room's discount or swap was in doubt at the backup, and had been made. The bank's statement came first, and its line was imported on the room as it was.
The retry was UNFOUNDED, or refunded and charged again.

**Cause.** The fix of U707 passed over any need in doubt.

**Fix.** An import passes over a claim in doubt only if that amends, replaces and swaps nothing. Otherwise it waits for the hotel's statement.

**Tried before.** Passing over it only if the amount was just the price of the other bookings. That refused every surcharge beside a declined room, which was then made twice (U712).

**Test.** `TestAChargeIsNotImportedBesideAChangeInDoubt`.
