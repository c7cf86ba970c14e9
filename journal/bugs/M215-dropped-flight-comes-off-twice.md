# M215: a dropped flight's price comes off twice

Status: fixed.

A model tester found it on real nodes. The 200 went back by a refund before the flight's cancel, or in a later step. A room of 450 was then paid with 250.

**Cause.** A fall in price was seen only if the charge was unfounded at the refund's grant.

**Fix.** The next charge compares the refunds with the falls of every booking that the sale ever needed, and is CONFLICT without `net` if one may explain the other. See [the decision](../sales-as-sums-of-parts.md).

**Test.** `internal/server/ledger/testdata/scenarios/outlived_refunds.txt`, and `TestSalesAgreeWithTheBank`.
