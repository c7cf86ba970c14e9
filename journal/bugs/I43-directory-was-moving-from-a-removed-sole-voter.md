# I43: with one replica, a directory that was moving from or to a removed node elects nobody

Status: open.

A developer (a model) found it in about 1 of 1,000 simulated recoveries with `--replicas 1`. The directory's newest copy is from the fraction of a second in which two nodes must agree, and one of those has been removed since.

**Cause.** Nobody heeds the removed node. The cure of [I11](I11-only-copy-stays-on-a-removed-node.md) takes it back, but needs the directory.

The cure of [I32](I32-restored-copy-waits-for-two-removed-nodes.md) was ruled out: each of the two could go on without the other, and both would serve. Until there is another, restore a backup.

Test: `test/known/run.py I43`, which runs the simulator.
