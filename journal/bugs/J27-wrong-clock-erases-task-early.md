# J27: a wrong clock that is not outvoted erases a task early

Status: fixed.

The manual admitted this, and a model listed it from there. A lone node's clock, or all clocks together, step ahead, or are ahead after a reboot, or are put right after
being behind. Closed tasks then became tombstones before their retention had ended.

**Cause.** The retention period was the difference of two readings of the wall clock.

**Fix.** Each node keeps a list of *gaps*: stretches of the agreed time that it did not see pass on its loop's clock, because the time stepped, or the node was paused or down
(`clock/seen.go`). The list is stored every minute, and at once when the time goes back. A task shrinks only once its retention has passed outside the gaps. Pings say how far back their
sender has no gap, which closes the gap of a node that was down while others ran.

Logging monotonic time, as for a claim in doubt, would have taken entries for each closed task, or a clock in each partition's log that ticks while it is idle.

**Tests.** `TestRetentionCountsOnlyTimeThatHasPassed` failed in all eight of its cases without the fix. `TestNoStepsOfTheClockMakeMoreTimePassThanHas` is seeded.
`TestRetentionCountsTheTimeThatAPeerSawPass` shows that an ordinary restart delays nothing.

**The time before a record began.** A node used to believe the clock about that. Two tests showed the loss: a new disk among clocks that boot a week ahead erased a task at once, and so did a restore.
To count none of that time would start every retention period again at each new disk. So a young record now inherits a peer's gaps, and a restored cluster's begins with a gap from its backup's time.
The tests are `TestANewDiskBesideClocksThatBootAheadErasesNothing` and `TestTheTimeSinceABackupEndsNoRetention`.

**Later.** Retention now goes by [the partition's own record](../time-served.md), which backups carry, and no time before a record's beginning counts. So neither the first start after 0.1.0 or 0.2.0
nor a restore believes a clock. The tests are `TestANodeCountsNoTimeBeforeItsRecordUnlessAPeerSawIt` and `TestPeriodsCountTheTimeServedThroughOutagesAndMoves`.

**Limits.** A step of under a second is not noted, and a clock may be 5 s off before it is outvoted.

**Cost.** An outage of all nodes cannot be told from a step of their clocks, so it delays erasure by its length and up to a minute more. The sweep reads such tasks more than once, and
pauses for up to ten minutes if there are many. Each node flushes its state once a minute, even when idle. The record is a new key of the state, which 0.2.0 ignores.
