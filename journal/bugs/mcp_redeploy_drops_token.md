# mcp_redeploy_drops_token

Status: fixed.

An independent tester (a model) found it in d979f05. After an upstream renamed the token's argument, calls went out with no token.

This is one instance of [a shared cause](causes.md#the-proxy-trusted-its-upstream), which has the fix.

Test: `test/mcp/evidence_test.go`.
