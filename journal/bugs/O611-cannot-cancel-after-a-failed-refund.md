# O611: reconcile cannot cancel after a failed refund

Status: fixed.

A model tester found it. A refund of 80 from a room of 300 failed, and the room was then cancelled. `reconcile` never ended the refund. So it refused the cancellation, or recorded a fee of 100 as 20.

**Cause.** Any cancellation that gave money back was taken to have counted on the failed part.

**Fix.** The amounts decide. A failed refund, capture or addition is ended first, unless the cancellation gave back what it would have without the failure.

**Tests.** `TestAPartThatFailedBeforeItsSalesCancellationIsEnded` and `test/finds/operator/reconcile_cannot_cancel_after_a_failed_refund.py`.
