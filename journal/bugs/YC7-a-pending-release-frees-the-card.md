# YC7: a pending release lets a limit be passed

Status: fixed.

A model tester found it. A pending release freed 600 of a card. Another trip took that, the release failed, and 1,300 of 1,000 was used.

**Cause.** An account counted the pending part's total.

**Fix.** The task keeps a reserve until the release is final, as it does for the nights of a pending move.

**Test.** `TestAPendingReleaseKeepsItsRoomOnTheCard`.
