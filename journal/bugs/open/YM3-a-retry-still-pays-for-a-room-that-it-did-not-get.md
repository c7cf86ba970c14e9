# YM3: a retry can still pay for a room that it did not get

Status: open.

A model tester found two ways past [XM3](../XM3-a-retry-pays-for-the-room-it-did-not-get.md)'s cure, both unlisted. A retry catches `Differs`, keeps the room of 450 by its token, and pays 900. Or it is handed an old charge of 450 that has no needs, and then books a room of 900.

**Cause.** Only a booking that `if_differs` has kept leaves a note of the price that was asked for.

**No fix has been tried.** A third way, with two rooms whose prices added up alike, is fixed.

**Test.** `test/finds/shared-sales/retry_still_pays_for_a_room_it_did_not_get.py`.
