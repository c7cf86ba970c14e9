# B203: reconcile takes a rounded refund key

Status: fixed.

A tester (a model) found it. A refund was recorded under `1.00246E+11`, and its retry refunded again.

**Cause.** Follow-ups did not pass the parser of `import`.

**Fix.** Every line passes it.

**Test.** `TestARecordedRefundKeepsItsKeyItsTokenAndItsPeriod`.
