# W211: a pending cancellation that fails is final

Status: fixed.

A model tester found it on real nodes. The cancel function saw its refund fail before the event came, and said KEPT. No later cancel was sent.

**Cause.** Only a DUPLICATE could be cancelled again.

**Fix.** UNDO_FAILED after such a KEPT makes the sale a DUPLICATE, as it does if it comes first.

**Test.** `internal/server/ledger/testdata/scenarios/failed_cancels.txt`.
