# A712: a third question in a node is DRIFT

Status: open. It is traced, and no fix has been tried.

A model tester found it. `run_graph` within a node books three effects, each after a yes, and the outer graph has `durability="exit"`. All is booked, and every later run is DRIFT.

**Cause.** Each resume judged that the calls of the inner graph's finished nodes had no outcome, and forgot them. `_has_outcome` in `langgraph/_memory.py` walks only the outer graph's checkpoints, and that graph has not moved.
Within it, it looks for the task's writes at the inner checkpoint where the call was made. It found none, probably because this durability saves only the last checkpoint's.

**To try.** Count a call as finished if its inner checkpoint is an ancestor of that namespace's latest. An inner graph that starts anew must not pass that test.

**Test.** `test/finds/new-approvals/third_question_in_a_node_is_drift.py`.
