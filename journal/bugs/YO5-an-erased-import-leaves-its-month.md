# YO5: an erased import leaves its month's total, with no word

Status: fixed.

A model tester imported a charge with a date 40 days back, and erased its task. That day's total fell from 5,300 to 300, and was not PARTIAL. The fix of [XU2](XU2-spending-ignores-made-at.md) bred this.

**Cause.** An erased task counted as missed only between its first and last facts.

**Fix.** From level 8 a tombstone keeps the earliest date that its imports gave. A task with over 1,000 effects is not read for that, and counts as missed in every earlier period. A tombstone from before level 8 has no such date.

**Test.** `TestAnErasedTaskIsMissedInThePeriodOfACallThatItRecordedLater`.
