# C704: the failure of one of two refunds by hand is dropped

Status: fixed.

A model tester found it on real nodes. After a failed cancellation, 80 and 30 were refunded by hand. The 80 failed, by an event with no amount, and the next cancel was told 190 of 270. Such an event was also forgotten if it came first.

**Cause.** The fix of R606 took the sum of the refunds for the event's amount.

**Fix.** The sale stores each counted refund's amount under its id. A failure counts once, with or without an amount, and in either order.

**Test.** `half_cancels.txt` among the ledger's scenarios.
