# G201: a refund is paid again after a change through the proxy

Status: fixed.

A model tester found it on real nodes. A payment was cancelled and made anew, and a second chat was granted `return-1` again.

**Cause.** The proxy's cancel stands alone, so the next sale had no link by which to find the key.

**Fix.** A key is also sought in every sale that has left the slot, or a slot of the same lineage. The refund is handed out if a standing charge has taken it off or is `net`. Otherwise the answer is CONFLICT.

**Test.** `internal/server/ledger/testdata/scenarios/outlived_refunds.txt`.
