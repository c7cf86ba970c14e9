# FA12: cancel lacks receipts with no mark

Status: fixed.

An independent tester (a model) found it in d979f05. A cancel of a long chain lacked some receipts, and did not say so.

This is one instance of [a shared cause](causes.md#claims-lacked-terms), which has the fix.

A chore then had the same room for receipts as any answer, 1 MiB, so 11 parts of 200 KB still lost four. It now has all that fit in one message of 3 MiB.
No more is possible, since gRPC clients accept 4 MiB and a chain may have 100 MiB. Refusing the follow-up that would overfill the chain was rejected, since that may be a refund.

Test: `TestACancellationGetsEveryReceiptThatFitsInAMessage` in `internal/server/ledger/chain_test.go`.

The Python SDK of 0.6.0 dropped the mark, so a step was told "cancelled" with 4 of 11 nights standing. A part now has `receipt_left_out`, and reading its `receipt` raises.
Test: `test_a_cancel_that_lacks_a_receipt_is_not_taken_for_done`.
