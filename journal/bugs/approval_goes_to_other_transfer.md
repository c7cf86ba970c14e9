# approval_goes_to_other_transfer

Status: fixed.

An independent tester (a model) found it in d979f05. The approval of one transfer let another through.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `test_each_answer_goes_to_its_own_question` in `sdk/python/tests/test_langgraph_turns.py`.
