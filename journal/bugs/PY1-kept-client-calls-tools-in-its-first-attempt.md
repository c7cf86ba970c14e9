# PY1: a kept client calls its tools in its first attempt

Status: fixed.

A tester (a model) found it with the Claude Agent SDK. Its client runs tools in the context in which it connected. In the next request they failed as Ended, the model apologized, and that step finished.

**Fix.** A protected call in a block that has been left counts as a failure in each open block of the same task, whose finish is then Unmet. Sending the call in the open attempt was rejected: it may as well be a straggler of the old one.

Test: `test_a_tool_that_is_called_in_an_earlier_steps_context_keeps_the_next_from_finishing`.

**Other tasks.** The call may also be meant for an open step of another task that began later. Such a step is Unmet, unless it has said what it `requires`, which then decides.
0.8.0 spared a step that had made any call of its own, so one that booked by itself and paid through a kept client finished unpaid.
That stopped healthy steps beside every straggler, so TA1 has narrowed it.

The tests are in sdk/python/tests/test_kept_clients.py.
