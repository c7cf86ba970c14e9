# T201: a promoted standby cancels trips for the outage

Status: fixed.

A tester (a model) found it. The first cluster died 2 s into a deadline of 30 s. The standby cancelled the room as soon as it was promoted and released.

**Cause.** Periods went by the time that the standby's own nodes had seen pass.

**Fix.** A standby copies each partition's [record of the time served](../time-served.md), and goes on from those when it opens.

**Test.** `TestPeriodsCountTheTimeServedThroughOutagesAndMoves`.
