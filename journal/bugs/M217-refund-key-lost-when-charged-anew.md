# M217: a refund's key is lost when a charge with no needs is made anew

Status: fixed.

A model tester found it on real nodes. After a cancel and a `net` charge, the same key was paid again.

**Cause.** Only a charge with needs or a base was linked to the old refunds.

**Fix.** A key is also sought in every sale that has left the slot, or a slot of the same lineage. The refund is handed out if a standing charge has taken it off or is `net`. Otherwise the answer is CONFLICT.

**Test.** `internal/server/ledger/testdata/scenarios/outlived_refunds.txt`, and `TestSalesAgreeWithTheBank`.
