# A412: in LangChain a late yes pays after a no to a copy of its question

Status: fixed.

A model tester found it. A job is delivered twice, and `HumanInTheLoopMiddleware` asks on two threads. After a no to one, a yes to the other pays. Pydantic AI refuses it. That breaks K92; turns.md, A rejection. 0.7.0 has it too.

**Cause.** By the code, LangGraph's adapter never calls `pauses.reject`. It reports a no only in a turn that a tool node opens, and a lone rejected call opens none.

**Fix.** `langgraph/_noes.py` reports a waiting call that another node has answered, or that its graph ends without. The generated test showed two more ways: a middleware that asks inside the tool node, and a node's guard. Those report their no too.

Tests: `test_a_no_holds_for_the_same_question_on_another_thread` of `test_approvals.py` in sdk/python/tests.
