# approval_stored_as_zero_charges

Status: fixed.

An independent tester (a model) found it in d979f05. A refusal that a store returned as 0 passed for an approval.

This is one instance of [a shared cause](causes.md#guessed-input), which has the fix.

Test: `test_only_true_approves` in `sdk/python/tests/test_unclear.py`.
