# A2: the node that revoked a key serves it after a restart

Status: fixed.

An independent tester (a model) revoked a key and killed all nodes. The revoking node then served it, alone and as its peers returned.

**Cause.** The answer came before the copy was stored, and a node trusted any stored copy.

**Fix.** A revocation waits until the asked node, and every other that answers, has stored it. Its answer names the rest. A node that starts serves only an operator's
tools until it has read the directory, or has caught up with a majority of some group and with every neighbour that answers.

Failing the revocation unless a majority of every partition had stored it was rejected. A key must be revocable in an outage, and the failure would have stopped nothing.

**Tests.** `TestARevocationOutlastsACrashOfEveryNode`, `TestANodeThatMissedARevocationLearnsItFromItsPeersFirst`, `TestNodeThatHasJustStartedServesOnlyItsOperatorsTools`.

**Cost.** A revocation flushes every node's state, and takes up to 2 s longer if a disk hangs. A secured node's first requests wait for a read of the directory, or for its peers.
