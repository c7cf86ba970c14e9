# FB6: panic loses its stack

Status: fixed.

An independent tester (a model) found it in d979f05. A broken invariant was logged with no stack.

The recovery dropped it. It is now logged.

Test: `TestABrokenInvariantKeepsItsStack` in `internal/server/host/reopen_test.go`.
