# M208: an outside refund is taken for the capture

Status: fixed.

A model tester found it on real nodes. Refund 17 of 80 corrected capture 17 from 300 to 80.

**Cause.** A receipt's id matched whatever the part's purpose.

**Fix.** An event names a part only if both the id and the direction agree. An `add` below 0 is a refund.

**Test.** `internal/server/ledger/testdata/scenarios/outside_events.txt`, and `TestSalesAgreeWithTheBank`.
