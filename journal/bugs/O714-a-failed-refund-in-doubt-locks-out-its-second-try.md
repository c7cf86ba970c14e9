# O714: a failed refund in doubt locks out its second try

Status: fixed.

A model tester found it on real nodes. A refund was under way at the backup, failed, and was made anew. The failed line ended nothing and the second was ambiguous, so its step refunded again.

**Cause.** Only a call's id let a failed line end it, and a call in doubt has none.

**Fix.** A held ledger ends a call in doubt if all its lines have its token and have failed. The statement must also show a later call (U702, U707). A line with another token is then another call.

**Test.** `TestAFailedCallThatWasUnderWayHoldsUpNoSecondTry` and `test/finds/operator/failed_refund_in_doubt_locks_out_its_second_try.py`.
