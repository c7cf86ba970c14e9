# Z206: a lost site stops deadlines and erasure

Status: fixed.

A tester (a model) found it. With sites of 2, 1 and 1 nodes and the largest lost, every partition served, but no deadline passed.

**Cause.** A node that heard under half of its neighbours counted no time, even while it led with a majority.

**Fix.** Periods go by the partition's [record of the time served](../time-served.md), which only a serving leader moves on.

**Test.** `TestALeaderThatHearsFewNeighboursCountsItsTime`.
