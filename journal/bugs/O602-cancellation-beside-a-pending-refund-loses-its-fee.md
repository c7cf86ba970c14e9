# O602: a cancellation beside a pending refund loses its fee

Status: fixed.

A model tester found it. After a restore, a room of 300 has a pending refund of 80 and a cancellation that gives back 170. The entries end at 0 and not 50. It came with the fix of U502.

**Cause.** The fee could not be worked out without the refund, so none was recorded.

**Fix.** That of [O601](O601-cancellation-loses-a-pending-refund.md): the refund is recorded first.

**Tests.** `TestAPendingRefundIsRecordedBeforeItsSalesCancellation` and `test/finds/operator/cancel_beside_a_pending_refund_loses_its_fee.py`.
