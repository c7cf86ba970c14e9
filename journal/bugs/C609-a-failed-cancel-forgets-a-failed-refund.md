# C609: a failed cancel forgets a failed refund

Status: fixed.

A model tester found it on real nodes. A refund of 80 failed, and then the cancellation's 220. The next cancel returned 220 of 300.

**Cause.** The amount of UNDO_FAILED was taken for all that was paid.

**Fix.** What has changed since the cancellation began is added to it.

**Test.** `half_cancels.txt` among the ledger's scenarios.
