# A712: a third question in a node is DRIFT

Status: fixed.

A model tester found it. `run_graph` within a node books three effects, each after a yes, and the outer graph has `durability="exit"`. All is booked, and every later run is DRIFT.

**Cause.** Each resume judged that the calls of the inner graph's finished nodes had no outcome, and forgot them. `_has_outcome` in `langgraph/_memory.py` walks only the outer graph's checkpoints, and that graph has not moved.
Within it, it looks for the task's writes at the inner checkpoint where the call was made. It found none, probably because this durability saves only the last checkpoint's.

**Fix.** A call is finished once its graph has run on from the call's checkpoint, whether or not that was saved. Checkpoint ids rise with time.
A graph that has started anew or was edited since does not count. A top-level graph had the same fault.

Test: `test_a_graph_that_saves_only_at_its_exit_finishes` in sdk/python/tests/test_named_answers.py.
