# K102: nodes that missed a recovery do not wait long enough for removed members

Status: fixed.

A tester (a model) found it while trying to break the fix of [I60](I60-away-voters-grant-before-they-hear.md). 0.5.0 has it too. With TLS and 150 ms of lag to the restored nodes, eight slots were granted again.

**Cause.** A removed member had only the time of one ping, which did not cover the handshakes.

**Fix.** It has 2 s, as any other. So a partition with no leader elects that much later after a restart, if a removed member's address is silent.

**Test.** `TestNodesThatMissedARecoveryWaitForRemovedMembersToo`.
