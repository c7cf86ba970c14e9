# K607: a late yes pays after a LangGraph guard's no

Status: fixed.

A model tester found it. A guard got a no, and its node hung. A late yes took the step over, and paid.

**Cause.** Since A505 only the checkpointer kept that no, and it has none until the node ends.

**Fix.** A guard that stops its call journals a digest of the answer that it got. Another answer to that question is refused. The same yes still passes after a check that failed once.
A worker that dies before that write has left no trace of the no.

Test: `test_a_late_yes_pays_nothing_though_the_checkpointer_has_lost_the_no` in sdk/python/tests/test_guarded_nodes.py.
