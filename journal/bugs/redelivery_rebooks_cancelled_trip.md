# redelivery_rebooks_cancelled_trip

Status: fixed.

An independent tester (a model) found it in d979f05. A redelivery through the proxy booked a cancelled trip again.

This is one instance of [a shared cause](causes.md#the-last-change-to-arrive-won), which has the fix.

Test: `test/mcp/changes_test.go`.
