# A719: an update after a failure revives an old yes

Status: fixed.

A model tester found it on real nodes. A room got an unnamed yes, and its node failed. A run with only an update asked about the flight, and one with `None` booked it.

**Cause.** LangGraph hides the old answer from a run with an update, so no pause has noted it.

**Fix.** An answer must [name its question](../named-answers.md), and one that does not is Invalid.

Tests: `test_a_yes_that_is_delivered_twice_approves_no_later_turn` and `test_an_update_after_a_failure_revives_no_yes` in sdk/python/tests/test_named_answers.py.
