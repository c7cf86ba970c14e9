# VA2: a switch counts the first cluster's outages

Status: fixed.

The project's own notes admitted it, and a model listed it from there. Tasks that had rightly been kept through an outage went early after a switch.

**Cause.** Periods went by the time that the standby's own nodes had seen pass.

**Fix.** A standby copies each partition's [record of the time served](../time-served.md), and goes on from those when it opens.

**Test.** `TestPeriodsCountTheTimeServedThroughOutagesAndMoves`.
