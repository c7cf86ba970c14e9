# XR4: a node panics when its stalled disk answers again

Status: fixed.

A model tester hung the disk of a node with 480 partitions. When the disk answered, the node died with `1570514411 bytes were staged for one sync`.

**Cause.** As in [XR2](XR2-a-full-disk-gathers-entries.md). A frame of the log may have 1 GiB.

**Fix.** Followers stage nothing beyond 256 MiB, nor do leaders propose. A stalled disk's bound is 1 MiB.

**Test.** `TestADiskThatStaysFullHoldsLittleMemory` shows the bound, at a small size.
