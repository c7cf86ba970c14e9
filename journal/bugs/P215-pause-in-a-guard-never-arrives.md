# P215: a pause in a guard never reaches its caller

Status: fixed.

A model tester found it. Under `asyncio.gather`, a guard's pause ended as Ended or Drift at every delivery.

**Cause.** The pause waited for a call that waited for the guard, or failed that call first.

**Fix.** In a guard it waits for no call, and the others raise the same Paused.

**Test.** `test_a_pause_in_a_guard_reaches_a_caller_with_parallel_calls` in `sdk/python/tests/test_graph_questions.py`.
