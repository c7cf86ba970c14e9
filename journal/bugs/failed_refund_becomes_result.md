# failed_refund_becomes_result

Status: fixed.

An independent tester (a model) found it in d979f05. A model's apology for a refused change became the step's result for good.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `test_the_old_room_does_not_make_good_a_failed_swap` in `sdk/python/tests/test_agents.py`.
