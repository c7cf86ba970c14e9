# SG1: a hand-over to a node that is then cut off stops its partition

Status: fixed.

A change of timing in the simulator put a cut just after a leader had begun to hand over to that node. Raft takes no writes during a hand-over, and gives it up only at its next check of the quorum.
The other two nodes suspected the successor after 50 ms, and still served nothing after 200.

**Fix.** A leader ends the hand-over as soon as its successor is suspected.

Test: `TestEachOfTenCutsInAMinuteEndsWithin200ms`.
