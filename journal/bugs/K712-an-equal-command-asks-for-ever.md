# K712: an equal Command asks for ever

Status: fixed.

A model tester found it on real nodes. A room's yes came with an update, under which the node asked about a flight. Each later `Command(resume=True)` had the same update, and was dropped.

**Cause.** `Answers.brings_new` takes an equal Command for a copy of the one that no guard used.

**Fix.** Nothing can tell such a copy from a new yes, so an answer must [name its question](../named-answers.md). The guess is gone.

Tests: `test_a_second_guard_takes_its_own_yes` in sdk/python/tests/test_guarded_nodes.py, and the refusal in test_named_answers.py.
