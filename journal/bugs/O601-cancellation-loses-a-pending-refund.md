# O601: a cancellation beside a pending refund loses that refund

Status: fixed.

A model tester found it. After a restore, a statement has a charge of 300 as cancelled and its refund of 80 as pending. A later statement has the refund as final, and matches. The next charge is 300 and not 220. It came with the fix of U502.

**Cause.** The cancellation was recorded without the refund, which a cancelled sale can no longer take. The final line then passed for a part of the cancellation.

**Fix.** In a hold, `reconcile` first records the refund as a pending part, which stays pending through the cancellation. If it cannot, as when the line lacks its key, the cancellation still goes ahead.
A refund with a key, beside the cancellation's own line, is no longer taken for a part of that, so its final line lists the sale.

**Tests.** `TestAPendingRefundIsRecordedBeforeItsSalesCancellation` and `test/finds/operator/cancel_beside_a_pending_refund_loses_that_refund.py`.
