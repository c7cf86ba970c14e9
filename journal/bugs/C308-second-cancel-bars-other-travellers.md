# C308: second cancel bars other travellers

Status: fixed.

An independent tester (a model) found it in b9761348. A step that cancelled Ann's cancelled room could never book Bob's.

**Cause.** Any claim of the kind counted as a successor. **Fix.** Another subject passes once the first step has finished with no claim of that kind. Until then, each might be replacing Ann.

**Test.** `TestASecondCancelBarsAnotherTravellerOnlyIfTheFirstStepMayHaveASuccessor`.

A first version also excused a step whose booking was granted and then void. Simulator seed 17000000708 showed two steps being granted a successor, so any grant now counts.
