# J10: a wrong clock makes a leader skip a voided claim's early rechecks

Status: fixed.

The journal admitted this in [storm control](../storm-control.md#rechecks-under-a-wrong-clock), and a model listed it from there. A leader that had restarted since a claim was voided took the watch's age from the wall clock.
If that made it hours old, a late duplicate stood unknown for hours.

**Fix.** The age counts only time that has been seen to pass, as in [J27](J27-wrong-clock-erases-task-early.md), whose limits it shares. One wrong clock no longer stamps the void either; see [M3](M3-slow-start-acts-on-wrong-clock.md).
So the number of the last recheck need not be logged.

**Test.** `TestALateCallIsFoundThoughAllNodesRestartWithClocksThatAreAhead`.

**Cost.** After an outage of all nodes, a watch lasts longer by that outage.
