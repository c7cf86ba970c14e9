# K128: a turn refuses a charge that is yet to be priced

Status: fixed.

A tester (a model) found it while trying to break the fix of [K68](K68-charge-takes-back-a-refund-under-way.md), which caused it. The claim itself would have been granted.

**Cause.** Its amount of 0 was taken for one that ignores the refund.

**Fix.** An unpriced call is not judged by its amount.

**Test.** `put_right.txt` in `internal/server/ledger/testdata/scenarios`.
