# O701: a pending refund in doubt locks out the next

Status: fixed.

A model tester found it on real nodes. A refund was under way at the backup, and its line is pending. No run of `reconcile` recorded the sale's next refund, so its retry refunded again.

**Cause.** A pending line matched a call in doubt, and a sale with a call in doubt takes no other part.

**Fix.** A held ledger records such a refund as made and pending. Later calls may pass it, as they did in the lost history.

**Test.** `TestAPendingRefundThatWasUnderWayHoldsUpNoOther` and `test/finds/operator/pending_refund_in_doubt_locks_out_the_next.py`.
