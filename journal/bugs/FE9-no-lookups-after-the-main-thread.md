# FE9: no lookups after the main thread

Status: fixed.

An independent tester (a model) found it in d979f05. Python could not reconnect by name once its main thread had returned.

This is one instance of [a shared cause](causes.md#partial-failures), which has the fix.

Test: `test_a_worker_thread_connects_by_name_after_the_main_thread_has_returned` in `sdk/python/tests/test_connection.py`.
