# B214: reconciling bookings first locks a refund out

Status: fixed.

A tester (a model) found it. A refund could not be recorded, and the next charge took it back.

**Cause.** The hotel's statement had made the charge CANCELLING.

**Fix.** In a hold, an imported part goes before such a cancellation, and inherits it.

**Test.** `TestAReconciledTripEqualsItsTwin`.
