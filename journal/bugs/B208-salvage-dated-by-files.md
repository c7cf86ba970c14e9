# B208: a salvage is dated by its files' times

Status: fixed.

A tester (a model) found it. Folders were brought together by `cp -r`. The salvage named the time of that copying as the one to reconcile from, and its tasks were erased as soon as they were restored.

**Cause.** The log files' times of change were taken for the last write.

**Fix.** A salvage is dated by the nodes' stored records of the time, so up to a minute early. A folder with none is dated by its youngest task. Each partition's [record of the time served](../time-served.md) is the latest in any state or log.

**Test.** `TestPeriodsCountTheTimeServedThroughOutagesAndMoves`.
