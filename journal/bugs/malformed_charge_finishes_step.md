# malformed_charge_finishes_step

Status: fixed.

An independent tester (a model) found it in d979f05. A step finished unpaid after a charge with bad arguments.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `test_only_the_same_tool_makes_good_a_call_with_bad_arguments` in `sdk/python/tests/test_agents.py`.
