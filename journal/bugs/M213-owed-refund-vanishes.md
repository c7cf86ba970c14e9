# M213: a failed refund vanishes with its charge

Status: fixed.

A model tester found it on real nodes. A charge with `on_loss="cancel"` had a failed refund. After a change of room the listing was gone, and the customer never got the money.

**Cause.** The earlier sale was found only by a sum of refunds above 0.

**Fix.** A new payment is listed as PART_FAILED if any sale whose place it takes has a failed refund, until that is made anew. The ledger refunds nothing unasked.

**Test.** `internal/server/ledger/testdata/scenarios/outlived_refunds.txt`, and `TestSalesAgreeWithTheBank`.
