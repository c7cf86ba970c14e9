# FB5: default memory fills the container

Status: fixed.

An independent tester (a model) found it in d979f05. By default a node could pass its container's limit.

The default was the whole limit. It is now four fifths.

Test: `TestADefaultLeavesAFifthOfAContainerFree` in `internal/server/memory/memory_test.go`.
