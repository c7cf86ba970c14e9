# K311: nested failure is committed (MCP)

Status: fixed. Found by a model tester.

A proxy's tool has a check and no `done`, and its cancel reads `{result.booking.id}`. The hotel answers `{"booking": {"id": "B1", "status": "failed"}}`. That is committed and paid for, and nothing is listed. Unlike in GT1, the answer has a status and the provider has a check.

**Cause.** `showsEffect` in `mcpproxy/verdict.go` looks for a status only at the top, but believes an id at any depth.

**Script.** `test/finds/clients/mcp_nested_failure_is_committed.py`

**Fix.** An id is no evidence, and a status beside an id that the cancel reads counts too.

**Test.** `TestSuccessNeedsEvidence`, with a nested failure.
