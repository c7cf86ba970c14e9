# K903: goodwill during a change stops it for good

Status: open.

[The record of the three SDKs](../sdk-record.md) showed it in one sale of about 500, whose steps are those of the manual's trip. It needs a race, and no fault.
A room of 310 is swapped for one of 300, and a chat refunds 13 before the new charge. Every retry of that charge is CONFLICT, and an earlier change stays BUSY behind it. The old charge is listed.

**Cause.** A refund that is granted while its charge is unfounded by a fall in price may be that fall, so the next charge needs `net`. That is asked even if the refund is more than the fall.

**Test.** `test/finds/checks/goodwill_during_a_change_stops_it.py`.
