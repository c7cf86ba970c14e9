# P203: a streamed graph stores no pause

Status: fixed.

A model tester found it. A graph that was streamed inside `ledger.begin` charged 900 on a yes to 300.

**Cause.** Only `run_graph` stored and recalled pauses.

**Fix.** `stream` and `astream` do so for the outermost graph of any attempt.

**Test.** `test_a_yes_pays_only_what_was_asked` in `sdk/python/tests/test_approvals.py`, with `StreamedGraph` and `AsyncStreamedGraph`.
