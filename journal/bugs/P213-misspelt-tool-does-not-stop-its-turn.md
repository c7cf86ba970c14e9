# P213: a misspelt tool does not stop its turn

Status: fixed.

A model tester found it. With OpenAI's `return_error_to_model`, a charge went beside a call of an unknown tool.

**Cause.** Such a call counted as answered.

**Fix.** It counts as refused, unless it is a handoff or an MCP server's tool.

**Test.** `test_a_misspelt_tool_stops_its_turn` in `sdk/python/tests/test_approvals.py`.
