# P219: a structured answer finishes with no call

Status: fixed.

A model tester found it. An agent with a `response_format` said that it had booked, and its step finished.

**Cause.** A call was required only if the last message was the model's.

**Fix.** It is required if the model has spoken at all.

**Test.** `test_a_structured_answer_is_no_protected_call` in `sdk/python/tests/test_graph_questions.py`.
