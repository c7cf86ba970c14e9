# actual_amount_lost_with_reply

Status: fixed.

An independent tester (a model) found it in d979f05. The actual amount went with a lost reply, so a later refund was wrong.

This is one instance of [a shared cause](causes.md#claims-lacked-terms), which has the fix.

Test: `test_what_was_charged_outlasts_a_lost_reply` in `sdk/python/tests/test_amounts.py`.
