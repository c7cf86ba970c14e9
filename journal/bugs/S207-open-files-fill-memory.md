# S207: open history files fill memory

Status: fixed.

A model tester found it on real nodes. Idle nodes of 1 GiB with 3,600 partitions refused every new task.

**Cause.** Each partition's open history file kept its parity in the heap, up to 200 KiB.

**Fix.** Only 128 open files do. Each other file's parity is brought up to date from the disk in each sync. The stored bytes are the same. Closing idle files would have made a new file for each write under an even load, and a narrower parity would mend less.

**Test.** `TestManyOpenHistoryFilesTakeLittleMemoryAndHaveTheSameParity`.
