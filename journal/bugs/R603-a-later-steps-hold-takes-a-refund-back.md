# R603: a later step's hold takes a refund back

Status: fixed.

A model tester found it on real nodes. Its capture was granted 300, not 280.

**Cause.** The fix of N601 went by the needs of the hold, which had none.

**Fix.** Such a hold may be for any booking that stands.

**Test.** `carried_refunds.txt` among the ledger's scenarios.
