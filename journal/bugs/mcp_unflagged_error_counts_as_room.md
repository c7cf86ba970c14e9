# mcp_unflagged_error_counts_as_room

Status: fixed.

An independent tester (a model) found it in d979f05. An error in plain text was recorded as a room.

This is one instance of [a shared cause](causes.md#the-proxy-trusted-its-upstream), which has the fix.

Test: `test/mcp/evidence_test.go`.
