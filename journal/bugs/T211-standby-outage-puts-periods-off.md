# T211: a standby's own outage puts periods off

Status: fixed.

A tester (a model) found it. Only the standby was down, for 40 s. After the switch, deadlines and erasure came that much late.

**Cause.** Periods went by the time that the standby's own nodes had seen pass.

**Fix.** A standby copies each partition's [record of the time served](../time-served.md), and goes on from those when it opens.

**Test.** `TestPeriodsCountTheTimeServedThroughOutagesAndMoves`, which also fails if served time is lost in a move.
