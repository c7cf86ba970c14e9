# M202: a failed capture wipes out a refund

Status: fixed.

A model tester found it on real nodes. 300 was captured and 80 refunded. The capture failed and was made again. The ledger then had 300, and the bank 220.

**Cause.** Each part's totals built on those before, which stopped at 0.

**Fix.** Totals are summed from the parts' own amounts, with a sign. From level 6 on a status stores how far it is below 0, so the entries follow the bank there too.

**Test.** `internal/server/ledger/testdata/scenarios/failed_parts.txt`, and `TestSalesAgreeWithTheBank`.
