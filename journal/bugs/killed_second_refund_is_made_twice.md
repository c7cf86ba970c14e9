# killed_second_refund_is_made_twice

Status: fixed.

An independent tester (a model) found it in d979f05. Through the proxy, a second refund was made again after a kill.

This is one instance of [a shared cause](causes.md#guessed-repeats), which has the fix.

Test: `test/mcp/changes_test.go`.
