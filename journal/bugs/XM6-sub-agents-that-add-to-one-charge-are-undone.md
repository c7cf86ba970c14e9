# XM6: sub-agents that add to one charge are undone

Status: fixed.

A model tester found it. Twelve sub-agents each added a room to one charge, and about nine were UNDONE for good.

**Cause.** An `add` counted as a change of plan, so the later request won.

**Fix.** An `add` that keeps its payment's slot undoes no step, as a refund does not. It still stops an earlier request from replacing the charge. This bred YK11.

**Test.** The scenarios in `needs_of_parts.txt`, and `TestExhaustiveTripOfSeveralStepsIsPaidRightOrListed`.
