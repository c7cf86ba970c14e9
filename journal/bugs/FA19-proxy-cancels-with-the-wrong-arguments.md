# FA19: proxy cancels with the wrong arguments

Status: fixed.

An independent tester (a model) found it in d979f05. The proxy's cancel took its arguments from an amendment.

This is one instance of [a shared cause](causes.md#the-proxy-trusted-its-upstream), which has the fix.

Test: `test/mcp/inputs_test.go`.
