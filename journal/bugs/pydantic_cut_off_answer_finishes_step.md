# pydantic_cut_off_answer_finishes_step

Status: fixed.

An independent tester (a model) found it in d979f05. An answer that hit the token limit finished the step, unpaid.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `test_an_answer_that_was_cut_off_does_not_finish_the_step` in `sdk/python/tests/test_pydantic_ai.py`.
