# MO5: a cancellation that happens after all is ignored

Status: fixed.

The test of findings in any order found it, once its bookings stated their purpose. A room's amount was corrected while it was being cancelled, and a person gave the cancellation up. The worker's CANCELLED was then ignored, so the room stood, unlisted.

**Cause.** The correction marks the cancellation as unproven. That mark was taken to mean that a cancellation had left a part.

**Fix.** Only a mark that comes with a dispute means that.

**Test.** `TestWhatStandsAndWhatWasSpentAreTheSameInAnyOrderOfFindingsAndReports`.
