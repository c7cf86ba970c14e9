# cancel_leaves_amended_charge

Status: fixed.

An independent tester (a model) found it in d979f05. A cancel undid only the last part of an amended charge, and counted as whole.

This is one instance of [a shared cause](causes.md#guessed-input), which has the fix.

Test: `test_a_cancel_of_an_amended_charge_counts_only_if_it_knew_of_every_part` in `sdk/python/tests/test_unclear.py`.
