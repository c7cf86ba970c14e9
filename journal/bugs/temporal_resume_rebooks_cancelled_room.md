# temporal_resume_rebooks_cancelled_room

Status: fixed.

An independent tester (a model) found it in d979f05. A resumed activity booked again a room that was cancelled in its pause.

This is one instance of [a shared cause](causes.md#old-views), which has the fix.

Test: `test_an_approval_does_not_pay_for_a_room_that_was_swapped_during_the_pause` in `sdk/python/tests/test_temporal.py`.
