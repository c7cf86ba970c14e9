# P207: a subgraph's call is not held to its price

Status: fixed.

A model tester found it. An agent that was a node of a graph paused at 300, and booked at 900.

**Cause.** The waiting calls were read from the outer graph's state.

**Fix.** Each graph's state is read as its loop is left, at any depth.

**Test.** `test_a_yes_pays_only_what_was_asked` in `sdk/python/tests/test_approvals.py`, with `Subgraph` and `GraphSubAgent`.
