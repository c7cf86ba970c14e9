# V10: A drained node is ready while nothing serves

Status: fixed.

An independent tester, a model, drained a node and killed all the others. Its `/readyz` stayed at 200.

Readiness went by the node's own partitions, and it had none. Such a node now asks a partition's leader, as a client would, and tries another after a failure. To go by its peers' pings
would not do: one survivor answers those, and serves nothing. `TestADrainedNodeIsStrandedWhileNoPartitionServes` shows it.

The cost: one read a second from each empty node that is probed. While some partitions are down, a probe or two may fail before the node finds one that serves.
