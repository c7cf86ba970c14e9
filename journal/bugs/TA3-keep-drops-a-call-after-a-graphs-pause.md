# TA3: keep drops a call after a graph's pause

Status: fixed.

A model tester found it. One LangGraph node mailed "On it", the graph paused, and a later node mailed "Done" in the same slot with `keep`. That was never sent, and the step finished.

**Cause.** One effect answers one call of an attempt. But a resumed graph is a new attempt, and does not repeat its finished calls.

**Fix.** The calls that a graph remembers count as the attempt's own. The second mail is `Differs`, as it is with no pause.

**Test.** `test_a_resumed_graph_drops_no_call_after_one_that_it_made_before_its_pause`.
