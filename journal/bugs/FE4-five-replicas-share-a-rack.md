# FE4: five replicas share a rack

Status: fixed.

An independent tester (a model) found it in d979f05. With five replicas, two stayed in one rack.

This is one instance of [a shared cause](causes.md#partial-failures), which has the fix.

Test: `TestFiveReplicasKeepToFiveRacks` in `internal/server/directory/planner_test.go`.
