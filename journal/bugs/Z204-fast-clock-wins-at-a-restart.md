# Z204: one fast clock wins at a restart

Status: fixed.

A tester (a model) found it. Two of three nodes started, one with a clock ten days ahead. A feed of seven days was dropped, a daily limit granted twice its sum, and a trip that was due in an hour was cancelled.

**Cause.** Two new starts went by the later clock, and feeds, accounts and deadlines ignored the doubt about it.

**Fix.** They go by the earliest clock that has not gone back since they stopped, which is wrong by no more than they were down. Until two clocks agree, feeds and deadlines wait for the earlier clock, and a claim that the two would count in different quarters of an hour asks no limit: it is `unavailable`.

**Test.** `TestAWrongClockLosesToTheRightOneWhenTwoNodesStart`, `TestNoLimitIsAskedWhileTheClocksDisagreeOnThePeriod` and `TestADeadlineWaitsForTheEarlierOfTwoClocks`.
