# T209: `feed --keep` misses the events from before a switch

Status: fixed.

A tester (a model) found it. A longer period did not save an erased task's entry, and a shorter one did not drop it.

**Cause.** Archives kept the period that was copied with them.

**Fix.** They go by their namespace's present setting.

**Test.** `TestAFeedsPeriodReachesTheEventsFromBeforeASwitch`.
