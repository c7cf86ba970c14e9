# U603: a pending sale is cancelled without its refund

Status: fixed.

A model tester found it on real nodes. A statement has a room and its refund as pending, and its cancellation as final. The refund and the fee were lost. It came with the fix of O610.

**Cause.** A pending sale takes no follow-up, and the cancellation went ahead without it.

**Fix.** A final cancellation leaves its sale no result to wait for. So a held ledger imports that sale as final, or confirms it if money came back.

**Test.** `TestAPendingSaleIsCancelledWithItsRefundAndFee` and `test/finds/new-limits/pending_sale_is_cancelled_without_its_refund.py`.
