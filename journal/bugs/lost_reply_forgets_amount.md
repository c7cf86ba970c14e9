# lost_reply_forgets_amount

Status: fixed.

An independent tester (a model) found it in d979f05. The amount that a tool had charged was lost with the bank's reply.

This is one instance of [a shared cause](causes.md#claims-lacked-terms), which has the fix.

Test: `test_what_was_charged_outlasts_a_lost_reply` in `sdk/python/tests/test_amounts.py`.
