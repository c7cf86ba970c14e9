# R711: a dropped flight comes off twice

Status: fixed.

A model tester found it on real nodes. While a step was dropping a flight of 200, a chat refunded 220. That step finished without paying anew, and a later charge of 450 was granted 230.

**Cause.** The fix of K903 decided once, at the refund's grant.

**Fix.** The next charge needs `net` if such a refund covers the fall, and the changing step has not paid anew but has finished, or had dropped a booking.

**Test.** `goodwill_in_a_change.txt` among the ledger's scenarios.
