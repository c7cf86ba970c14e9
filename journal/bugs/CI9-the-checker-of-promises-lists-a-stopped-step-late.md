# CI9: the checker of promises lists a stopped step late

Status: fixed.

`TestPromisesHoldWhileNodesFail` failed once, with the race detector. A `GetTask` was not linearizable: it listed a COMMITTED claim that the checker did not. The record was not kept, and about 80 further runs did not repeat it.

**Cause.** The checker's model listed a stopped step when its effect's canceller was fenced, but not when that finished. A second reader found this, and a short trip on a real node gives the same complaint. The first one also had another settings version, which a concurrent `SetTask` explains. A stale read cannot be ruled out without the record.

**Fix.** The model lists it at a `Finish` too, as the manual says. A failed run now keeps its record.

**Test.** `TestTheModelListsAStoppedStepWhenTheCancellerFinishes`.
