# P218: a step inside a graph stores no pause

Status: fixed.

A model tester found it. A node called `run_graph`, and a yes to 300 charged 900.

**Cause.** There the interrupt leaves as an exception.

**Fix.** The pause is stored then too, under the outer graph's checkpoint.

**Test.** `test_a_yes_pays_only_what_was_asked` in `sdk/python/tests/test_approvals.py`, with `StepInsideAGraph`.
