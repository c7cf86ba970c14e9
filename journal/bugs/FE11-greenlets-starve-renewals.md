# FE11: greenlets starve renewals

Status: fixed.

An independent tester (a model) found it in d979f05. Under gevent, one busy job had all the others fenced.

This is one instance of [a shared cause](causes.md#partial-failures), which has the fix.

Test: `test_greenlets_are_refused_before_any_step_begins` in `sdk/python/tests/test_connection.py`.
