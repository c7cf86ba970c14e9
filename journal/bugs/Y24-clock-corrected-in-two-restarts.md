# Y24: a slow clock that is corrected in two restarts erases tasks early

Status: fixed.

It is what the fix of [Y1](Y1-node-that-missed-a-wrong-clock-erases-tasks.md) left, as its author (a model) saw. Only a unit test has shown it.

**Cause.** A jump across a restart was a step only if it reached the time from which the clock had gone back. A second step back also forgot the first.

**Fix.** The node keeps the latest time from which it has gone back. Until it is past that, each jump across a restart is a step.

**Cost.** After a clock was ahead by a year, that node's outages delay erasure by their length for a year.

**Test.** `TestASlowClockThatIsCorrectedInPartsAddsNoTime`. `TestAnOutageIsNoStepUnlessItMakesUpForOne` had pinned the first part as no step, and now demands that it is one.
