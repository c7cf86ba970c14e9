# cancel_goes_ahead_of_denied_booking

Status: fixed.

An independent tester (a model) found it in d979f05. A turn's cancel went out though the booking that was to follow it was denied.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `test_a_cancel_is_not_sent_beside_a_booking_that_would_be_refused` in `sdk/python/tests/test_langgraph_turns.py`.
