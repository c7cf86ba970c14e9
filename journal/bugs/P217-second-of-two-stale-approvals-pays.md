# P217: the second of two stale approvals pays

Status: fixed.

A model tester found it. Two parallel agents were answered in turn after a change of room. The second yes charged 900.

**Cause.** The second pause named no calls, so it got the view that the first Stale had moved.

**Fix.** A pause names nested calls and unanswered interrupts, and each call keeps its own view.

**Test.** `test_two_agents_that_are_answered_in_turn_are_both_stale` in `sdk/python/tests/test_graph_questions.py`.
