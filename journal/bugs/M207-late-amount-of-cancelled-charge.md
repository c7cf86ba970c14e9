# M207: a late amount of a cancelled charge is dropped

Status: fixed.

A model tester found it on real nodes. A pending charge of 300 was cancelled, and confirmed as 350. The bank kept 50, with nothing listed.

**Cause.** Another amount listed only an effect that stood.

**Fix.** Any change to what a stated sale has paid, during or after its cancellation, lists it as CANCEL_UNPROVEN.

**Test.** `internal/server/ledger/testdata/scenarios/failed_parts.txt`, and `TestSalesAgreeWithTheBank`.
