# charge_with_needs_beside_declined_room

Status: fixed.

An independent tester (a model) found it in d979f05. A charge for two rooms went out though one was declined.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `test_a_charge_does_not_follow_a_booking_that_is_declined` in `sdk/python/tests/test_langgraph_turns.py`.
