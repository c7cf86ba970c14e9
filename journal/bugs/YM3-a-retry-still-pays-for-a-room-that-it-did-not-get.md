# YM3: a retry can still pay for a room that it did not get

Status: fixed.

A model tester found two ways past [XM3](XM3-a-retry-pays-for-the-room-it-did-not-get.md)'s cure, both unlisted. A retry catches `Differs`, keeps the room of 450 by its token, and pays 900. Or it is handed an old charge of 450 that has no needs, and then books a room of 900.

**Cause.** Only a booking that `if_differs` had kept counted as kept.

**Fix.** One function now says what an attempt has kept against its own request, whether a booking or a charge: what `if_differs` handed it, and what it was refused over and has left standing. No new fact is stored.
A fixed payment for such a room is listed unless it is the price. A payment with no needs is compared with its step's bookings at the Finish, if the retry has kept the one and another attempt made the other.
A second model tester got round the first version in four ways, such as a charge that was replaced beside a room that was kept.

**Cost.** The refusal of a retry over its own room does not record the amount, so the 900 is listed and not refused. So is a right amount with a tax in it. A client that leaves `strict` out leaves no trace of that refusal. Every SDK sets it.

**Test.** The last four scenarios in `kept_prices.txt`, the menus `first` and `fixed` of the exhaustive trips, and `test/finds/shared-sales/retry_still_pays_for_a_room_it_did_not_get.py`.
