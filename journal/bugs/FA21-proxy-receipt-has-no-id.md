# FA21: proxy receipt has no id

Status: fixed.

An independent tester (a model) found it in d979f05. An SDK's cancel could not read the proxy's receipt.

This is one instance of [a shared cause](causes.md#the-proxy-trusted-its-upstream), which has the fix.

Test: `TestAReceiptIsPlainJSONAndRebuildsItsResult` in `internal/tools/mcpproxy/config_test.go`.
