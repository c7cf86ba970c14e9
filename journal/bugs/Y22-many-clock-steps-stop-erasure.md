# Y22: many forward steps of the clocks stop erasure

Status: fixed.

A tester (a model) found it while trying to break the fix of [Y1](Y1-node-that-missed-a-wrong-clock-erases-tasks.md), which caused it. With eight steps in each retention period, no task was erased.

**Cause.** Every ping carried the steps, so a node kept only eight, and joined the oldest two with all the time between them.

**Fix.** Pings carry a digest, and the steps go only to a peer whose digest differs. So a node can keep 4,096 of them, and as many gaps of its own. A word without its steps closes no gap at a node that lacks them.

**Limit.** More than 4,096 steps in one retention period still hold up erasure, as the manual says. That is one an hour for 170 days. I tried on paper to keep a joined step's sum. A step that a node hears of
late cannot then be told from one that is in the sum already, so it would erase early or count it for ever.

**Tests.** `TestTimeCountsBetweenHourlySteps` and `TestAWordWithoutItsStepsClosesNoGapOfANodeThatLacksThem`.
