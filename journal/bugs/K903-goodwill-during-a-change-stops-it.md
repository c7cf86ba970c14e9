# K903: goodwill during a change stops it for good

Status: fixed.

[The record of the three SDKs](../sdk-record.md) showed it in one sale of about 500, whose steps are those of the manual's trip. It needs a race, and no fault.
A room of 310 is swapped for one of 300, and a chat refunds 13 before the new charge. Every retry of that charge is CONFLICT, and an earlier change stays BUSY behind it. The old charge is listed.

**Cause.** A refund that is granted while its charge is unfounded by a fall in price may be that fall, so the next charge needs `net`. That is asked even if the refund is more than the fall.

**Fix.** From level 6, a refund that names no needs and goes below the price is goodwill, if only other steps have changed the bookings and none of them has finished. They have yet to pass the fall on.
If such a step keeps the charge instead, the next charge needs `net`, as after a refund from before the fall.

A refund of just the fall, the changing step's own, and one made by hand may still be for the fall, so they still need `net`.

**Test.** `goodwill_in_a_change.txt` among the ledger's scenarios, and `test/finds/checks/goodwill_during_a_change_stops_it.py`.
