# Z202: a hold runs deadlines out

Status: fixed.

A tester (a model) found it. Reconciling took 35 s, in which nobody could pay. All trips with a deadline of 30 s were cancelled at the release.

**Cause.** A hold delayed the verdict, but its time counted.

**Fix.** Periods go by the partition's [record of the time served](../time-served.md), which only a serving leader moves on. A held partition also erases nothing.

**Test.** `TestPeriodsCountTheTimeServedThroughOutagesAndMoves`.
