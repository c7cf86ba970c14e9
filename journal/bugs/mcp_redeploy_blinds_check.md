# mcp_redeploy_blinds_check

Status: fixed.

An independent tester (a model) found it in d979f05. After an upstream's tools changed, the proxy's check could no longer find a booking.

This is one instance of [a shared cause](causes.md#the-proxy-trusted-its-upstream), which has the fix.

Test: `test/mcp/evidence_test.go`.
