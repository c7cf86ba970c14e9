# R4: stuck leader is never left

Status: fixed.

An independent tester (a model) found it in d979f05. Nodes with no replica keep forwarding to a leader whose disk hangs.

**Cause.** The hint stayed on a node that answers pings, and a new leader told other nodes only of a silent predecessor.

**Fix.** It tells them of a busy one too. If that news is lost, a node drops its hint when a call times out and no other of its group has been answered meanwhile.

**Test.** `TestANodeWithNoReplicaLeavesALeaderThatIsStuck`.
