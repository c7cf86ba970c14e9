# I11: a partition's only copy stays on a removed node

Status: fixed.

An independent tester (a model) saw it in a random run with `--replicas 1`. Two disks were put back from before one of their nodes was removed, and the directory's disk was not.
The partitions that had moved from the one to the other never served again. The removed node kept their data.

**Cause.** The removed node found that it had the only copy, but the directory heeded no removed node.

**Fix.** It tells the listed holder, which passes that on. The directory takes the node back as a draining member, and the partition is held and moved as usual.
This is only for one replica. With more, the others may have gone on without it, as in [I32](I32-restored-copy-waits-for-two-removed-nodes.md).

**Cost.** The operator must remove the node again.

**Test.** `TestARemovedNodeWithTheOnlyCopyHandsItOver`.
