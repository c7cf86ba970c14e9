# FE3: deaf node is never replaced

Status: fixed.

An independent tester (a model) found it in d979f05. A node that sent but heard nothing was never replaced.

This is one instance of [a shared cause](causes.md#partial-failures), which has the fix.

Test: `test/cluster/deaf_test.go`.
