# C502: an early failure of half a cancellation refunds twice

Status: fixed.

A model tester found it on real nodes. UNDO_FAILED for 100 of 400 overtook the worker's answer, and the next cancel refunded 400.

**Cause.** The amount was read only once the claim was COMPENSATED.

**Fix.** It is read while the claim is CANCELLING too, and a later fee is added.

**Test.** `half_cancels.txt` among the ledger's scenarios.
