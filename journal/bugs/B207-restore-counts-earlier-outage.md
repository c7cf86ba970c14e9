# B207: a restore counts an earlier outage

Status: fixed.

A tester (a model) found it. A task that the old cluster had rightly kept through an outage was erased during the hold.

**Cause.** A backup had no record of outages, and the time before it was believed.

**Fix.** A backup holds each partition's [record of the time served](../time-served.md), and a restore loads it.

**Test.** `TestPeriodsCountTheTimeServedThroughOutagesAndMoves`.
