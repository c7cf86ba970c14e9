# retry_in_thread_counts_on_cancelled_room

Status: fixed.

An independent tester (a model) found it in d979f05. A conversation that was taken up again counted on a room that had ended.

This is one instance of [a shared cause](causes.md#old-views), which has the fix.

Test: `test_a_thread_does_not_count_on_a_room_that_has_ended` in `sdk/python/tests/test_create_agent.py`.
