# FA10: charge is priced before a swap

Status: fixed.

An independent tester (a model) found it in d979f05. A room was swapped between a payer's read and its claim.

This is one instance of [a shared cause](causes.md#old-views), which has the fix.

Test: `test_a_charge_is_not_made_at_a_price_that_has_moved` in `sdk/python/tests/test_amounts.py`.
