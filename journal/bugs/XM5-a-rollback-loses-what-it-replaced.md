# XM5: a change that rolls back loses what it replaced

Status: fixed.

A model tester found it. A change swapped the room, was declined the card, and rolled the new room back. The traveller had no room, and nothing was listed.

**Cause.** A cancelled effect was never wanted, and a successor that had been rolled back still held its predecessor's place.

**Fix.** An effect that took the place of an earlier request's is wanted when it is rolled back, and so is listed as LOST or UNPAID. The first try kept that want in a form that a CANCELLING claim cannot store, which the scenarios' reloaded copy showed.

**Test.** The scenarios in `own_work.txt`, and `TestExhaustiveTripOfSeveralStepsIsPaidRightOrListed`.
