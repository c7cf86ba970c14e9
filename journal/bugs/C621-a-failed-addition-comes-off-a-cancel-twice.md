# C621: a failed addition comes off a cancel twice

Status: fixed.

A model tester found it on real nodes. A second cancel returned 200 of 300.

**Cause.** The fix of C609 assumed that the first had sent all that it was told.

**Fix.** Only failed refunds and refunds by hand change the reported amount.

**Test.** `half_cancels.txt` among the ledger's scenarios.
