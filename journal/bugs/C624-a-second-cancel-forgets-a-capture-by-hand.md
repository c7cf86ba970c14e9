# C624: a second cancel forgets a capture by hand

Status: fixed.

A model tester found it on real nodes. The capture stayed, and the listing ended.

**Cause.** CANCEL_UNPROVEN ended when the first cancellation failed.

**Fix.** An unexplained event lists the second cancellation too.

**Test.** `half_cancels.txt` among the ledger's scenarios.
