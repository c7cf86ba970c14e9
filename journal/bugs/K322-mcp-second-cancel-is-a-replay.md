# K322: second cancel is a replay (MCP)

Status: open. Found by a model tester.

A proxy's cancel sends `{token}` as its idempotency key. The bank reports `undo_failed`, and the agent cancels again. The bank replays its first answer, so the agent is told "Cancelled." 300 stays paid, and nothing is listed.

**Cause.** `argumentsFor` in `mcpproxy/inputs.go` has no placeholder for `failed_cancels`, and `undo` in `mcpproxy/chores.go` does not look at it.

**Script.** `test/finds/clients/mcp_second_cancel_is_a_replay.py`
