# langgraph_filtered_answer_finishes_step

Status: fixed.

An independent tester (a model) found it in d979f05. An answer that a filter cut off finished the step.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `test_only_an_answer_that_ended_normally_finishes_the_step` in `sdk/python/tests/test_create_agent.py`.
