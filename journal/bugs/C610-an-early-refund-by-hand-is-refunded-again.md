# C610: an early refund by hand is refunded again

Status: fixed.

A model tester found it on real nodes. Its event overtook UNDO_FAILED, and the next cancel returned 300 of 100.

**Cause.** Such a refund counted only once its sale was a DUPLICATE.

**Fix.** It counts for a cancelled sale too. The second cancellation is listed, as in the other order.

**Test.** `half_cancels.txt` among the ledger's scenarios.
