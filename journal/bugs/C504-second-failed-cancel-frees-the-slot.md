# C504: a second failed cancellation frees the slot

Status: fixed, but for a limit.

A model tester found it on real nodes. The charge stayed COMPENSATED, and was granted again.

**Cause.** Any second UNDO_FAILED passed for a possible copy.

**Fix.** The sale remembers the failed refunds' ids, and another id is another failure.

**Test.** `half_cancels.txt` among the ledger's scenarios.

**The limit.** With no ids, a second failure and a copy of the first are the same request. The sale is listed.
