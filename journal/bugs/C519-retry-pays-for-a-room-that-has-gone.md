# journal/bugs/C519: a retry pays for a room that has gone

Status: fixed.

A model tester found it on real nodes. A step went from the Ritz to the Inn, added a night and died. Its retry asked for the Ritz and the night, and paid 550 for a stay of 400.

**Cause.** Being handed any part of another sale in the slot counted as learning that the first had gone.

**Fix.** A follow-up does not count, since its caller does not say which sale it means.

**Test.** `TestANightOfTheLaterRoomDoesNotShowThatTheFirstHasGone`.
