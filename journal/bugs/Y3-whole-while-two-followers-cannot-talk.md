# Y3: nodes are whole while two followers cannot talk

Status: fixed.

A tester (a model) found it while trying to break the fixes of 0.3.0. With the link between a group's followers cut, every `/readyz?whole` answered 200. Nothing served once the leader was stopped.

**Cause.** `Replica.Whole` asked only about the leader.

**Fix.** A heartbeat says whether the leader reaches every voter. If it does and a follower does not, that follower is not whole, and its status names the link.
Asking only whether the voters are heard would make all pods unready when one is down.

**Test.** `TestFollowersThatCannotTalkKeepTheirLeaderRunning`. Under a leader of 0.3.0 the gate stays open, as before.
