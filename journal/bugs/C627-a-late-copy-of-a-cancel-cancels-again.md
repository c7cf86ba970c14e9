# C627: a late copy of a cancel cancels again

Status: fixed.

A model tester found it on real nodes. It began a second cancellation after UNDO_FAILED.

**Cause.** Only copies from the first canceller were known.

**Fix.** A second try needs a new `seq`.

**Test.** `half_cancels.txt` among the ledger's scenarios.
