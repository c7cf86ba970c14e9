# XM4: undoing a step's own work cancels another step's sale

Status: fixed.

A model tester found it. A retry cancelled the night that it had added, and the whole stay went. A sub-agent rolled back its capture, and the trip's hold went with all other captures.

**Cause.** A cancel went by its token alone.

**Fix.** A rollback of another step's effect is CONFLICT. So is a cancel by the token of the step's own addition, keyed capture or inherited follow-up. The refusal names the token that cancels the whole sale. The only capture of a hold can still be cancelled, since refusing that would leave a customer charged.

**Test.** The scenarios in `own_work.txt`, and `TestExhaustiveTripOfSeveralStepsIsPaidRightOrListed`.
