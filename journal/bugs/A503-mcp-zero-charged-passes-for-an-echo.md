# A503: the proxy commits a charge whose answer says that 0 was charged

Status: open.

A model tester found it. A tool has no `done`, and its idempotent bank answers a failure with `{"id": "try_1", "charged": 0}`. The call has a tip of 0. The charge is committed, and the agent is told that it took effect. That breaks K116, K43. 320b17fc does not have it.

**Cause.** `onlyNames` in `mcpproxy/verdict.go` takes a field for an echo if its value equals that of any argument, whatever their names.

**Script.** `test/finds/new-approvals/mcp_zero_charged_passes_for_an_echo.py`
