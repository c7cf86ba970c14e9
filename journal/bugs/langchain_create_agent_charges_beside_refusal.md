# langchain_create_agent_charges_beside_refusal

Status: fixed.

An independent tester (a model) found it in d979f05. Under LangChain's `create_agent`, a charge went out beside a refused booking.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `sdk/python/tests/test_create_agent.py`.
