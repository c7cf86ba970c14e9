# C620: a cancel's own refund counts as by hand

Status: fixed.

A model tester found it on real nodes. A second cancel returned 0 of 220.

**Cause.** The fix of C610 took one of a cancellation's two refunds for a refund by hand.

**Fix.** That fix is undone.

**Test.** `half_cancels.txt` among the ledger's scenarios.
