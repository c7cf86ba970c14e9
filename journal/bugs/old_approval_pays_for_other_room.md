# old_approval_pays_for_other_room

Status: fixed.

An independent tester (a model) found it in d979f05. An approval of one room's price paid for another room.

This is one instance of [a shared cause](causes.md#old-views), which has the fix.

Test: `test_an_old_approval_does_not_pay_for_the_room_of_a_retry` in `sdk/python/tests/test_create_agent.py`.
