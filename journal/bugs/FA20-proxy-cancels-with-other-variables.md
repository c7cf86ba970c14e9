# FA20: proxy cancels with other variables

Status: fixed.

An independent tester (a model) found it in d979f05. A cancel carried another proxy's variables.

This is one instance of [a shared cause](causes.md#the-proxy-trusted-its-upstream), which has the fix.

Test: `test/mcp/inputs_test.go`.
