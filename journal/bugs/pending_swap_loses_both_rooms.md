# pending_swap_loses_both_rooms

Status: fixed.

An independent tester (a model) found it in d979f05. A check that saw the pending receipt again confirmed the swap, and the old room was cancelled.

This is one instance of [a shared cause](causes.md#guessed-input), which has the fix.

Test: `test_the_receipt_that_was_called_pending_confirms_nothing` in `sdk/python/tests/test_unclear.py`.
