# I60: nodes that were away during a recovery grant slots before they hear of it

Status: fixed.

A tester (a model) found it while trying to break the fix of [I41](I41-two-sole-voters-serve-after-a-recovery.md). 0.4.0 has it too. A partition was put back from before a move, and released, while the nodes that it had moved to were down. Started normally, those served the lost history for a second, and granted taken slots again.

**Cause.** They have a majority among themselves, and hear of the new directory only a second after they start.

**Fix.** After any restart, a replica does not campaign until its node has asked every member for its directory, and has any later generation merged. Lost and removed members are asked too:
the restored nodes may be just those. A voter whose Config is from before the generation must also search, and leads only if no holder's log has a later term. That covers a node that the directory still lists, as a joiner.

**Cost.** A restarted node pings every member once or more. A group with no leader elects up to 2 s later if a member is silent, even a removed one, and no later if its port refuses.

It left [I71](I71-away-voters-that-hear-nobody.md).

**Tests.** `TestNodesThatMissedARecoveryServeNothingOfTheirOwnHistory` and `TestAJoinerThatMissedARecoveryDoesNotFinishItsMoveAlone` failed without the fix. The tester's scripts pass, with one replica and with three.
`TestARestartedNodeServesThoughAMemberNeverAnswers` bounds the wait.
