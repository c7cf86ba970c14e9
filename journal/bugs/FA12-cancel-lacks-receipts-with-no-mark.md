# FA12: cancel lacks receipts with no mark

Status: fixed.

An independent tester (a model) found it in d979f05. A cancel of a long chain lacked some receipts, and did not say so.

This is one instance of [a shared cause](causes.md#claims-lacked-terms), which has the fix.

Test: `TestACancellationSaysWhichReceiptsItLacksAndIsThenUnproven` in `internal/server/ledger/loose_test.go`.

The Python SDK of 0.6.0 dropped the mark, so a step was told "cancelled" with 4 of 11 nights standing. A part now has `receipt_left_out`, and reading its `receipt` raises.
Test: `test_a_cancel_that_lacks_a_receipt_is_not_taken_for_done`.
