# P206: a tool that takes the context is not held to its price

Status: fixed.

A model tester found it. A booking was paused at 300, and the yes booked it at 900.

**Cause.** The adapters planned a call without its injected arguments, and ignored the failure.

**Fix.** They inject the context and the state. An amount that is still unknown is [asked about again](../approved-terms.md).

**Test.** `test_a_yes_pays_only_what_was_asked` in `sdk/python/tests/test_approvals.py`, with the shape `context`.
