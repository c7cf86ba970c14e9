# R2: after a recovery, two of three live replicas are erased

Status: fixed.

An independent tester (a model) drained a node between the copies of six disks, recovered, and drained another. Half of the partitions stopped.

**Cause.** A group reported a new plan as settled, because it had once carried out another of that number.

**Fix and cost.** Those of [V1](V1-directory-reissues-plan-numbers.md). A leader also acts only on a placement that its own Config fits.

**Test.** `TestChangesFromBeforeAndAfterARecoveryAllHold`.
