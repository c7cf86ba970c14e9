# FE1: silent name server stops dials

Status: fixed.

An independent tester (a model) found it in d979f05. With a silent name server, nodes and clients could not connect.

This is one instance of [a shared cause](causes.md#partial-failures), which has the fix.

Test: `TestASlowNameServerDelaysOnlyTheFirstDial` in `internal/server/transport/transport_test.go`.
