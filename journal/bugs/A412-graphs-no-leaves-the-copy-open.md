# A412: in LangChain a late yes pays after a no to a copy of its question

Status: open.

A model tester found it. A job is delivered twice, and `HumanInTheLoopMiddleware` asks on two threads. After a no to one, a yes to the other pays. Pydantic AI refuses it. That breaks K92; turns.md, A rejection. 0.7.0 has it too.

**Cause.** By the code, LangGraph's adapter never calls `pauses.reject`. It reports a no only in a turn that a tool node opens, and a lone rejected call opens none.

Test: `test/finds/new-approvals/graphs_no_leaves_the_copy_open.py`.
