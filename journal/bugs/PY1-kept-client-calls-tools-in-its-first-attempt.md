# PY1: a kept client calls its tools in its first attempt

Status: limit. Some of it is fixed, and the end of this file says why the rest cannot be.

A tester (a model) found it with the Claude Agent SDK. Its client runs tools in the context in which it connected. In the next request they failed as Ended, the model apologized, and that step finished.

**Fix.** A protected call in a block that has been left counts as a failure in each open block of the same task, whose finish is then Unmet. Sending the call in the open attempt was rejected: it may as well be a straggler of the old one.

Test: `test_a_tool_that_is_called_in_an_earlier_steps_context_keeps_the_next_from_finishing`.

**Narrowed.** Such a call now also stops the open steps of other tasks that began after its own, unless a protected call has reached them. So a step whose tools all run in a kept client is Unmet.
It costs a retry to a step that makes no call while another task's straggler is refused. The tests are in `sdk/python/tests/test_kept_clients.py`.

**Why the rest stays.** Take a step that makes a call of its own, while one is refused in another task's ended attempt. That may be its kept client's call, or a straggler of the other task, and the SDK sees the same in both runs.
Refusing both would let one slow thread fail every step of its process.

`test/finds/clients/what_a_caller_leaves_unsaid.py PY1` shows what is left.
