# mcp_missing_capability_blocks_task

Status: fixed.

An independent tester (a model) found it in d979f05. An upstream's refusal for a missing capability left the claim in doubt.

This is one instance of [a shared cause](causes.md#the-proxy-trusted-its-upstream), which has the fix.

Test: `test/mcp/evidence_test.go`.
