# A502: a guarded call after a yes is stale at every retry

Status: fixed.

A model tester found it. An approved room was booked, and the paying node failed once. Its charge, whose guard only checks a limit, was then STALE at every resume.

**Cause.** A410's fix waited for the approved call in each attempt, although an earlier one had made it.

**Fix.** A call that has been committed since its question holds up no other slot.

Tests: `test_a_yes_is_carried_out_after` in sdk/python/tests/test_guarded_nodes.py.

**A later guard passed on a spent yes.** In plain code, a guard `bool(approval) or pause()` could not be told from `cents < 1000`, so a room's yes booked a flight. LangGraph knew an answer only by its place.
Now [a yes names its call](../named-answers.md): a guard always calls `ask`, and may not pause.

Test: `test_each_call_gets_its_own_yes` in sdk/python/tests/test_ask.py.
