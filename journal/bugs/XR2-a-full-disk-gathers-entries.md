# XR2: the entries that wait for one full disk stop all new tasks

Status: fixed.

A model tester filled one disk of three under 96 partitions and receipts of 64 KB. After 20 s that node was short of memory, and no task began anywhere.

**Cause.** Raft sends a follower up to 4 MiB for each partition, which it holds twice. Nothing bounded the sum for a node.

**Fix.** As for [XR1](XR1-a-full-disk-leaks-memory.md). The bound is on the whole node's staged entries.

**Test.** As for XR1.
