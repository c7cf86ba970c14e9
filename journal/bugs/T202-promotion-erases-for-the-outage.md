# T202: a promoted standby erases tasks for the outage

Status: fixed.

A tester (a model) found it. A task with 28 s of its period left was erased while the promoted standby was still held.

**Cause.** Periods went by the time that the standby's own nodes had seen pass.

**Fix.** A standby copies each partition's [record of the time served](../time-served.md), and goes on from those when it opens.

**Test.** `TestPeriodsCountTheTimeServedThroughOutagesAndMoves`.
