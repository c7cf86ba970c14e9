# M214: a pending refund is forgotten at a cancel

Status: fixed.

A model tester found it on real nodes. The refund failed with no webhook, and was never checked again.

**Cause.** A claim that stopped standing lost its pending flag.

**Fix.** A pending follow-up stays pending, and is checked, whatever becomes of its sale.

**Test.** `internal/server/ledger/testdata/scenarios/failed_parts.txt`, and `TestSalesAgreeWithTheBank`.
