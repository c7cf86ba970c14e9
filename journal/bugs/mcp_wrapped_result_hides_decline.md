# mcp_wrapped_result_hides_decline

Status: fixed.

An independent tester (a model) found it in d979f05. A decline inside a wrapped result was recorded as a room.

This is one instance of [a shared cause](causes.md#the-proxy-trusted-its-upstream), which has the fix.

Test: `test/mcp/evidence_test.go`.
