# I11: a partition's only copy stays on a removed node

Status: open.

An independent tester (a model) saw it in a random run with `--replicas 1`. Two disks were put back from before one of their nodes was removed, and the directory's disk was not.
The partitions that had moved from the one to the other never served again. The removed node keeps their data.

**Cause.** The removed node finds that it has the only copy, but the directory heeds no removed node, and cannot list one.

No fix has been tried. It needs a way to copy a partition from a node that is no member. Until then, restore a backup.

Test: `test/known/run.py I11`.
