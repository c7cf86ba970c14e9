# Z207: a new node's slow clock starts every period again

Status: fixed.

A tester (a model) found it. A node joined with a clock that was a year behind. Periods of 60 s came 48 to 57 s late.

**Cause.** With no neighbour yet it took its clock for compared, and told all nodes of the correction as a step.

**Fix.** Periods go by the partition's [record of the time served](../time-served.md), which only a serving leader moves on. A node that holds no replica also no longer takes itself to be alone.

**Test.** `TestANewNodesSlowClockStartsNoPeriodAgain`.
