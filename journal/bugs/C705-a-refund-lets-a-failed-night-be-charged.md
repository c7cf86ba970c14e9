# C705: a refund lets a failed night be charged

Status: fixed.

A model tester found it on real nodes. A room of 300 was paid, and 100 refunded as goodwill. The hotel's proxy had a night of 100 declined, and the bank's still added it to the charge.

**Cause.** A call that brings its sale to just the bookings' total needs no confirmation. That total was net of the refund.

**Fix.** Beside another proxy's failure, an addition to a sale that has had a refund must always be confirmed. Comparing the gross total would fail in the same way after a refund for a fall in price.

**Test.** `TestAnAdditionToAChargeKnowsOfAnotherProxysFailedBooking` in test/mcp.
