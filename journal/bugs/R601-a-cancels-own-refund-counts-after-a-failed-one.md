# R601: a cancel's own refund counts after a failed one

Status: fixed.

A model tester found it on real nodes. The next cancel was told 80 of 300.

**Cause.** The fix of C610 counted any refund of another amount than was paid.

**Fix.** That fix is undone.

**Test.** `half_cancels.txt` among the ledger's scenarios.
