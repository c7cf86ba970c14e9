# YO8: a salvage prefers the history that was given up

Status: fixed.

A model tester released a hold, booked more, and later salvaged the folders with the old backup. All 20 new rooms were dropped. The first fix of [YO1](YO1-a-salvage-drops-what-every-copy-has.md) bred this choice, though they were dropped before it too.

**Cause.** Of two histories, the one with more effects was kept.

**Fix.** The one with the later call is kept. If both have calls of their own, the earlier's were reconciled or given up at the release. The task is closed and named either way, and the other history's own calls are not in it.

**Test.** `TestOfTwoCopiesThatDisagreeTheOneWithTheLastCallIsKept`.
