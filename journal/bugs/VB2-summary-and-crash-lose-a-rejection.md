# VB2: a summary and a crash lose a rejection

Status: fixed.

A model found it among the limits that the journal admitted. A LangGraph step finished over a charge that a node or a sub-agent's reviewer had rejected.

**Cause.** The rejection was only in memory until the graph ended.

**Fix.** It is journaled when a node first sees it, and a sub-agent's waiting calls are in the pause.

**Test.** `test_a_veto_outlasts_a_summary_and_a_crash` in `sdk/python/tests/test_graph_questions.py`.
