# O13: commands wait for a stuck shard without end

Status: fixed.

An independent tester (a model) found it while trying to break the fix of [R3](R3-sdk-never-leaves-a-hung-node.md). With one node's disk hung, `task show`, `import` and `claims` ran into their timeouts, although they were given all three nodes.

**Cause.** A node turned only ledger operations away from a stuck shard, and the commands took any node that answered `/healthz`.

**Fix.** The calls of the `Review` service are turned away too, and the commands prefer a node that is ready.

**Tests.** `TestAStuckLoopTurnsOperationsAwayUntilItMovesAgain` and `TestAReadyNodeIsPreferredToOneThatOnlyAnswers`.
