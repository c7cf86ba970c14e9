# PY1: a kept client calls its tools in its first attempt

Status: open in part, as the last paragraph says. Before that: fixed, with a limit.

A tester (a model) found it with the Claude Agent SDK. Its client runs tools in the context in which it connected. In the next request they failed as Ended, the model apologized, and that step finished.

**Fix.** A protected call in a block that has been left counts as a failure in each open block of the same task, whose finish is then Unmet. Sending the call in the open attempt was rejected: it may as well be a straggler of the old one.

**Limit.** Nothing ties such a call to a step of another task, which needs `requires`.

Test: `test_a_tool_that_is_called_in_an_earlier_steps_context_keeps_the_next_from_finishing`.

**Still open.** A step finishes with an apology as its result. The trigger: A kept client runs its tools in an ended attempt of another task. It has no failing test yet.
