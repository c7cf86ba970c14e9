# S202: a restore, switch or salvage counts an earlier outage

Status: fixed.

A tester (a model) found it. Forty closed tasks were erased after 13 s of their 60.

**Cause.** Those of [B207](B207-restore-counts-earlier-outage.md) and [B208](B208-salvage-dated-by-files.md).

**Fix.** A backup holds each partition's [record of the time served](../time-served.md), and a restore loads it. So do a salvage and a standby.

**Test.** `TestPeriodsCountTheTimeServedThroughOutagesAndMoves`.
