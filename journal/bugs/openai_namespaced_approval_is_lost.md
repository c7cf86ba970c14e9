# openai_namespaced_approval_is_lost

Status: fixed.

An independent tester (a model) found it in d979f05. Approvals of tools in a namespace were not heard.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `test_approvals_in_a_namespace_are_heard` in `sdk/python/tests/test_openai_agents.py`.
