# XN3: idle workers' polls leave no room for new tasks

Status: fixed.

A model tester ran 3,000 idle workers that each served 100 providers, on nodes of 1 GiB. With one node down, most new tasks were refused, and healthy attempts were fenced.

**Cause.** A parked poll has the highest priority, and had no part of the node's budget to keep within.

**Fix.** Parked polls may take half of the budget. One past that is not parked: it takes a chore if there is one, and otherwise gets a time to retry. Refusing it at the door was simpler, but a busy provider's workers would lose their places to idle ones, one by one.

**Test.** `TestPollsPastTheirRoomAreNotParkedAndLeaveRoomForNewWork` and `TestAPollThatMayNotWaitTakesAChoreOrIsToldWhenToReturn`.
