# openai_guardrail_rejects_booking_beside_charge

Status: fixed.

An independent tester (a model) found it in d979f05. A charge went out beside a booking that a guardrail rejected.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `test_a_slow_guardrail_holds_its_whole_turn` in `sdk/python/tests/test_openai_agents.py`.
