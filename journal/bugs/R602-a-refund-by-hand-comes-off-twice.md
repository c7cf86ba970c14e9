# R602: a refund by hand comes off twice

Status: fixed.

A model tester found it on real nodes. The next cancel was told 140 of 220.

**Cause.** The fix of C610 took it off an amount that already lacked it.

**Fix.** That fix is undone.

**Test.** `half_cancels.txt` among the ledger's scenarios.
