# observed_step_books_again

Status: fixed.

An independent tester (a model) found it in d979f05. A protected retry booked again what an observer had booked.

This is one instance of [a shared cause](causes.md#observers-kept-apart), which has the fix.

Test: `test_it_records_its_calls_so_that_a_protected_retry_books_nothing` in `sdk/python/tests/test_observe_only.py`.
