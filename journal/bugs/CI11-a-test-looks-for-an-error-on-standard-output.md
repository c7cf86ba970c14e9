# CI11: a test looks for an error on standard output

Status: fixed.

CI refused a release, because `TestAUnitThatIsStatedAfterTheCloseLetsATaskGo` never saw "only a tombstone". It failed in every run.

**Cause.** The test was wrong, and the fix of U605 is right. It waited for an error of `task standing` with a helper that reads only standard output. So it could never pass, and never reached the stated unit.
Z208's rule was suspected, and is not at fault: the task that the test waited for has real dates.

**Fix.** The test waits for `task show` to say that only a tombstone is left. It also demands that the task is whole before the unit is stated, and that `task standing` refuses afterwards. Its periods and its limit are the same.

**Test.** It passed five times in five. Without the fix of U605 it failed three times in three, at the wait after the unit is stated.
