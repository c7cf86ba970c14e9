# FA6: kept room blocks the payment

Status: fixed.

An independent tester (a model) found it in d979f05. After a hotel refused a cancellation, the new room could not be paid for.

This is one instance of [a shared cause](causes.md#unlisted-loose-ends), which has the fix.

Test: `internal/server/ledger/testdata/scenarios/refused.txt`.
