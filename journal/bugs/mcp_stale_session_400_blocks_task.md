# mcp_stale_session_400_blocks_task

Status: fixed.

An independent tester (a model) found it in d979f05. An HTTP 400 for a forgotten session left the claim in doubt.

This is one instance of [a shared cause](causes.md#the-proxy-trusted-its-upstream), which has the fix.

Test: `test/mcp/evidence_test.go`.
