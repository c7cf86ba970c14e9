# O510: charge of a doubtful room is refused

Status: fixed. Found by a model tester.

A room was under way at the backup, and was then paid for and cancelled. Its charge's line was UNMET, and the step charged again.

**Cause.** `sinceRestore` read the log of changes, which has only committed effects.

**Fix.** It also sees a sale that a person has cancelled before any commit. The charge is recorded as unfounded.

**Test.** `TestTheChargeOfARoomThatWasCancelledInDoubtIsListed`.
