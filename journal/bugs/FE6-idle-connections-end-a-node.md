# FE6: idle connections end a node

Status: fixed.

An independent tester (a model) found it in d979f05. Idle connections to the peer port used up a node's files.

This is one instance of [a shared cause](causes.md#partial-failures), which has the fix.

Test: `TestIdleStrangersKeepNoMemberOutAndHoldFewFiles` in `internal/server/transport/transport_test.go`.
