# A714: a finished step shifts a node's answers

Status: open.

A model tester found it on real nodes. One LangGraph node ran three steps with `ledger.run`. On a resume the flight took the room's yes, and the car the flight's. If each step invokes a graph, one can also finish with nothing booked.

**Cause.** LangGraph knows a node's interrupts and graphs by their order, and a step that is done skips its own.

**Attempt.** A707 counts the one graph of a `run_graph`. Nothing stored says how many interrupts and graphs any other finished step had, and a wrong count shifts them too.
Storing the counts with the step, or naming each graph's checkpoints by its step, was not tried. Until then, each step needs a node of its own.

**Test.** `test/finds/new-approvals/finished_step_shifts_a_nodes_answers.py` shows it.
