# U407: a group is refused the share that was kept for it

Status: fixed.

A model tester found it on real nodes. A room of 300 on a card of 300 had been cancelled for a replacement. A `ClaimAll` of its two nights, for 150 each, was OVER_BUDGET.

**Cause.** No member of a group could draw on a reserve, since each would have counted on all of it.

**Fix.** The members draw on it in turn.

**Test.** `TestAGroupDrawsOnAKeptShareOnce`.
