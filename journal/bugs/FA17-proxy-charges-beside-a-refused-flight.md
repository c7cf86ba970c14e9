# FA17: proxy charges beside a refused flight

Status: fixed.

An independent tester (a model) found it in d979f05. The proxy sent a fare together with a flight that it refused.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `test/mcp/order_test.go`.
