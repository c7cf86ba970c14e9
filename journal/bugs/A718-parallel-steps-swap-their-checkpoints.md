# A718: parallel steps swap their checkpoints

Status: open.

A model tester found it on real nodes. A node gathered two `arun_graph` steps. After the yes they reached their graphs in another order, and the flight's step finished with nothing booked.

**Cause.** LangGraph knows a node's graphs by their order, as in A707.

**Attempt.** A707's count cannot cure it. A namespace for each step, or refusing a checkpoint that another step has written, was not tried for lack of time.

**Test.** `test/finds/new-approvals/parallel_steps_swap_their_checkpoints.py` shows it.
