# O717: reconciled goodwill passes for a fall in price

Status: open. No fix has been built. 0.7.0 has it too.

A model tester found it. After the backup, goodwill of 20 is refunded, and then a room of 300 is swapped for one of 280. Once the statements are applied, the retry's charge is CONFLICT until it sets `net`. The old charge is listed.

**Cause.** Bookings are reconciled first, so the refund is recorded after the fall, and may be the fall's own.

Going by `made-at` was rejected. A line without one is dated to the end of its statement's period, and the ledger cannot tell such a date from a true one. A refund of the fall could then pass for goodwill, and come off twice with no listing.

**Test.** `test/finds/operator/reconciled_goodwill_passes_for_a_fall_in_price.py`.
