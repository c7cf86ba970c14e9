# P216: a yes after another message drops the refund

Status: fixed.

A model tester found it. Another step wrote to the thread, and the yes then finished the refund's step with that step's answer.

**Cause.** The run went on without its pause.

**Fix.** The pause is sought among the checkpoint's ancestors, so its calls keep the step from finishing.

**Test.** `test_a_yes_after_another_message_does_not_finish_over_its_call` in `sdk/python/tests/test_graph_questions.py`.
