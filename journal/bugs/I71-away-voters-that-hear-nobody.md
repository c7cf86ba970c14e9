# I71: nodes that missed a recovery, and can reach nobody who knows of it, serve the lost history

Status: narrowed. The rest is a limit.

A developer (a model) staged it on real nodes, as what the fix of [I60](I60-away-voters-grant-before-they-hear.md) leaves. A partition was put back from before a move, and released. The node that it had moved to
was started while the restored one was frozen, and granted taken slots again. Nodes that were frozen or cut off during the recovery, and never restarted, are in the same position.

**Cause.** They have a majority of the partition, and all that they see is that nodes which hold none of it are silent.

**Why no more is possible.** That is just what they see when those nodes are dead and there has been no recovery. A majority must then serve.

**Fix.** `release-hold` waits while silent members could form a majority, unless the operator names them as stopped. A node turns away a client that has seen a later generation.
See [noticing-old-disks.md](../noticing-old-disks.md).

**Limit.** Such nodes, if they are started in isolation, can serve clients that never reached the recovered cluster.

Tests: `TestAReleaseWaitsForSilentNodesAndPassesOverTheirPartitions`, `TestAStreamFromALaterGenerationHasNothingCarriedOut`, and the simulator's `TestNodesThatMissedARecoveryServeNothingOfTheirOwnHistory`.
