# FA12: cancel lacks receipts with no mark

Status: fixed.

An independent tester (a model) found it in d979f05. A cancel of a long chain lacked some receipts, and did not say so.

This is one instance of [a shared cause](causes.md#claims-lacked-terms), which has the fix.

Test: `TestACancellationSaysWhichReceiptsItLacksAndIsThenUnproven` in `internal/server/ledger/loose_test.go`.
