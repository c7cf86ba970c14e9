# A713: a second capture pays a failed night

Status: fixed.

A model tester found it on real nodes. One night of 300 was captured. The hotel's proxy had a second declined, and the bank's captured another 300.

**Cause.** A capture of just the bookings' total needs no confirmation, and what the sale had paid was left out.

**Fix.** It is counted.

**Test.** `TestASecondCaptureKnowsOfAnotherProxysFailedBooking` in test/mcp.
