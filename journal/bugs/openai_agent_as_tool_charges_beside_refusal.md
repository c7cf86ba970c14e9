# openai_agent_as_tool_charges_beside_refusal

Status: fixed.

An independent tester (a model) found it in d979f05. A sub-agent of the OpenAI Agents SDK charged beside a refused booking.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `test_a_sub_agents_failure_stops_the_turn_that_called_it` in `sdk/python/tests/test_openai_agents.py`.
