# openai_agent_as_tool_charges_before_approval

Status: fixed.

An independent tester (a model) found it in d979f05. A sub-agent's charge went out while its booking waited for an approval.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `test_a_sub_agents_turn_waits_as_a_whole` in `sdk/python/tests/test_openai_agents.py`.
