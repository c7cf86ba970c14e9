# M203: a refund is paid again after its charge is split

Status: fixed.

A model tester found it on real nodes. The same key was granted on the second of two charges.

**Cause.** Keys were sought only from the charge that had taken the refunds off.

**Fix.** A key is also sought in every sale that has left the slot, or a slot of the same lineage. The refund is handed out if a standing charge has taken it off or is `net`. Otherwise the answer is CONFLICT.

**Test.** `internal/server/ledger/testdata/scenarios/outlived_refunds.txt`, and `TestSalesAgreeWithTheBank`.
