# R10: old holder fails calls

Status: fixed.

An independent tester (a model) found it in d979f05. A drained node failed calls while the directory was down.

It waited to hear of a leader in groups that it had left. It now goes through another replica.

Test: `internal/rigs/sim/relay_test.go`.
