# M216: a refund in yen comes off a charge in euros

Status: fixed.

A model tester found it on real nodes. After a `net` charge in euros, the next was lowered by 8,000 yen as cents.

**Cause.** The sum of refunds was carried to a sale in any currency.

**Fix.** The sum is not carried to another currency. The sale is marked instead, and later charges need `net`.

**Test.** `internal/server/ledger/testdata/scenarios/outlived_refunds.txt`, and `TestSalesAgreeWithTheBank`.
