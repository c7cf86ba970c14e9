# B210: reconcile passes lines that differ

Status: fixed.

A tester (a model) found it. Refunded, pending and cancelled lines matched whatever the ledger had.

**Cause.** Those statuses ended the comparison.

**Fix.** Each is compared, or listed.

**Test.** `TestVerdicts`.
