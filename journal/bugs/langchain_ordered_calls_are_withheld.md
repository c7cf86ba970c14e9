# Calls that a middleware orders are withheld

Status: fixed.

A tester (a model) found it with LangChain 1.7.2's `tool_call_dependencies` beside `ToolRetryMiddleware`. A sound turn of a room and its charge was withheld.

**Cause.** Tool middleware may reject a call, so the turn waited for the charge to start. LangChain starts it only once the room has ended.

**Fix.** The adapter reads from the graph's state which calls LangChain is holding, and judges those by their arguments. If one is rejected later, the step cannot finish.

Test: `test_calls_that_a_middleware_orders_are_not_waited_for`.
