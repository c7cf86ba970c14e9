# retry_pays_for_refused_hotel

Status: fixed.

An independent tester (a model) found it in d979f05. A retry through the proxy paid for the hotel that it was refused.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `test/mcp/order_test.go`.
