# C28: a charge that needs its room by token takes its refund back

Status: fixed.

A tester (a model) found it while trying to break the fix of [C20](C20-moved-charge-gives-its-refund-twice.md). 0.4.0 had it too. The room was cancelled first, and the new charge was 500 for 450.

**Cause.** The charge had forgotten its only base, and so did not count as one with needs. An unfounded claim now does.

**Test.** `wanted.txt` in `internal/server/ledger/testdata/scenarios`.
