# tool_timeout_stores_apology

Status: fixed.

An independent tester (a model) found it in d979f05. After a framework's timeout, "not charged" became the result of a step whose charge had landed.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `test_a_timeout_is_a_failed_call_though_the_charge_lands` in `sdk/python/tests/test_openai_agents.py`.
