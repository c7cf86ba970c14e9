# K322: second cancel is a replay (MCP)

Status: fixed. Found by a model tester.

A proxy's cancel sends `{token}` as its idempotency key. The bank reports `undo_failed`, and the agent cancels again. The bank replays its first answer, so the agent is told "Cancelled." 300 stays paid, and nothing is listed.

**Cause.** `argumentsFor` in `mcpproxy/inputs.go` has no placeholder for `failed_cancels`, and `undo` in `mcpproxy/chores.go` does not look at it.

**Script.** `test/finds/clients/mcp_second_cancel_is_a_replay.py`

**Fix.** After a failed cancellation, the proxy sends no cancel that uses `{token}`, since it cannot tell a replay. It answers KEPT, and the effect stays listed.

**Test.** `TestSuccessNeedsEvidence`, with a second cancel.

A cancel that uses `{cancel_key}` is sent again, with a new key. The same test has that case.
