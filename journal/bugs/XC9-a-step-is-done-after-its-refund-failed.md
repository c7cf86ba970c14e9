# XC9: a step is "done" after its refund has failed

Status: fixed.

A model tester found it. A step refunded 20 and added 11. The refund failed, and the step was still told "done".

**Cause.** The refund's last change was the step's own `add`, from before its finish, so the failure was passed over.

**Fix.** The ledger looks for the fact in which the part failed.

**Test.** The scenarios in `still_stands.txt`, and `TestExhaustiveTripOfSeveralStepsIsPaidRightOrListed`.
