# A716: a refund lets a failed night be captured

Status: fixed.

A model tester found it on real nodes. A room's 300 was captured, and 100 refunded. Another proxy had a night of 100 declined, and its capture still went.

**Cause.** The fix of A713 counted what was paid, which is net of refunds.

**Fix.** As for C705, such a capture must be confirmed.

**Test.** `TestACaptureAfterARefundKnowsOfAnotherProxysFailedBooking` in test/mcp.
