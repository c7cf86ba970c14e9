# W208: half a cancellation is recorded as none

Status: fixed.

A model tester found it on real nodes. A cancel refunded a charge of 300, and could not refund its disputed addition of 100. The ledger kept all 400.

**Cause.** A cancellation could only succeed or fail as a whole.

**Fix.** KEPT and UNDO_FAILED take the amount that did not go back, and the Stripe providers send it.

**Test.** `internal/server/ledger/testdata/scenarios/failed_cancels.txt`, and `test_half_a_cancellation_is_recorded` in the Python SDK.
