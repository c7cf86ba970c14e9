# A718: parallel steps swap their checkpoints

Status: fixed.

A model tester found it on real nodes. A node gathered two `arun_graph` steps. After the yes they reached their graphs in another order, and the flight's step finished with nothing booked.

**Cause.** LangGraph knows a node's graphs by their order, as in A707.

**Fix.** Each step within a node has [a namespace of its own](../named-answers.md).

Test: `test_parallel_steps_keep_their_own_checkpoints` in sdk/python/tests/test_named_answers.py.
