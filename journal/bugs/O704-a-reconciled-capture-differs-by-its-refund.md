# O704: a reconciled capture differs by its refund

Status: fixed.

A model tester found it on real nodes. A capture of 200 was granted as 120, after an old refund of 80. Once `reconcile` had recorded it, every retry was DIFFERS, and the rest was never captured.

**Cause.** A statement has what was sent, and the retry was compared with that.

**Fix.** From level 6, a retry also repeats an imported capture if it would have been granted that amount.

**Test.** `TestAnImportedCaptureIsRepeatedWithTheRefundThatItTookOff` and `test/finds/operator/reconciled_capture_differs_by_its_refund.py`.
