# C308: second cancel bars other travellers

Status: fixed.

An independent tester (a model) found it in b9761348. A step that cancelled Ann's cancelled room could never book Bob's.

**Cause.** Any claim of the kind counted as a successor. **Fix.** Another subject passes once the first step has finished with no claim of that kind. Until then, each might be replacing Ann.

**Test.** `TestASecondCancelBarsAnotherTravellerOnlyIfTheFirstStepMayHaveASuccessor`.
