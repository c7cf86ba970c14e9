# ready_before_rebuilt_lets_next_eviction_in

Status: fixed.

An independent tester (a model) found it in d979f05. An emptied node said that it was ready before it was rebuilt.

Readiness asked only whether a leader was known. It now waits until the node's replicas can vote.

Test: `TestARebuiltNodeIsRecoveringUntilAnotherMayStop` in `internal/rigs/sim/catchup_test.go`.
