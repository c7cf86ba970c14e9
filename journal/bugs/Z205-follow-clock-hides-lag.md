# Z205: a jump of `follow`'s clock hides a standby's lag

Status: fixed.

A tester (a model) found it. That clock was an hour ahead for 2 s. The standby later showed no lag, and `promote` named a time after 20 missing bookings.

**Cause.** A copy's time was that of the command's machine, and never went back.

**Fix.** Standbys and backups take the leader's time, less the round trip. A standby's time goes with its position, so it recovers even if the whole first cluster was ahead.

**Test.** `TestACopyIsDatedByTheClustersClock` and `TestAPartitionIsWholeOnlyWithAllItsSources`.
