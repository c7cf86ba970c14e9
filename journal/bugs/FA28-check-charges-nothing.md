# FA28: check charges nothing

Status: fixed.

An independent tester (a model) found it in d979f05. A check repeated a charge whose claim had no amount.

This is one instance of [a shared cause](causes.md#claims-lacked-terms), which has the fix.

Test: `test_a_check_repeats_a_charge_that_was_priced_from_its_needs` in `sdk/python/tests/test_amounts.py`.
