# FE5: A sector that cannot be read stops the node at every start

Status: fixed.

An independent tester, a model, made reads of one state file fail with EIO. The node exited after every start.

Any I/O error counted as a failure of the whole disk. Now the node probes the disk, and if that works it reads a bad sector as zeros, which the repair already handles.
[damage-state.md](../damage-state.md#sectors-that-cannot-be-read) has the details and the cost. `internal/server/storage/unreadable_test.go` spoils every file in turn, and the tester's script holds.
