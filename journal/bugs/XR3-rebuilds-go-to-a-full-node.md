# XR3: replicas are rebuilt on a node whose disk is full

Status: fixed.

A model tester filled the disk of one of six nodes, and killed another. Three of the dead node's replicas were to be rebuilt on the full one, and waited there without end.

**Cause.** The planner knew nothing of disks, and a move was given up only if its target answered no pings. For the same reason the full node's own replicas were never rebuilt.

**Fix.** The directory's leader passes over a member that [cannot store](../can-store.md) or is at its reserve. A node that has been unable to store for `--repair-after` counts as lost.

**Test.** `TestADiskThatStaysFullIsGivenUpAsATarget`, `TestADiskThatStaysAtItsReserveIsGivenNoReplica` and `TestADiskThatStaysFullHasItsReplicasRebuilt`.
