# A714: a finished step shifts a node's answers

Status: fixed.

A model tester found it on real nodes. One LangGraph node ran three steps with `ledger.run`. On a resume the flight took the room's yes, and the car the flight's. If each step invokes a graph, one can also finish with nothing booked.

**Cause.** LangGraph knows a node's interrupts and graphs by their order, and a step that is done skips its own.

**Fix.** Each step within a node has [a namespace of its own](../named-answers.md). A707 had counted only the one graph of a `run_graph`.

Tests: `test_a_finished_step_shifts_no_answer` and `test_a_finished_step_gives_its_tasks_result_to_no_other` in sdk/python/tests/test_named_answers.py.
