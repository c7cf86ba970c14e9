# O609: a reconciled second capture loses an old refund

Status: fixed.

A model tester found it. A trip had an old refund of 80, and its new hold of 550 had captures of 500 and 50. The payment was listed, and its step's retry cancelled it.

**Cause.** The fix of U503 wanted the sale to be underpaid before its last part, and 500 with the 80 was not.

**Fix.** The refund is dropped whenever a part reaches the full price, unless that is an addition to a sale that had been paid exactly.

**Tests.** `TestImportedCapturesThatReachTheFullPriceCarryNoOldRefund` and `test/finds/operator/reconciled_second_capture_loses_an_old_refund.py`.
