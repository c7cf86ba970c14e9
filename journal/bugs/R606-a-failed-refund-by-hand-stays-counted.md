# R606: a failed refund by hand stays counted

Status: fixed.

A model tester found it on real nodes. The next cancel was told 220 of 300.

**Cause.** Its failure was ignored if it had no amount.

**Fix.** Its id is enough if it is the only one that was counted.

**Test.** `half_cancels.txt` among the ledger's scenarios.
