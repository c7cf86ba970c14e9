# O14: the task page counts a call under way with its old amount

Status: fixed.

An independent tester (a model) saw "Not settled" show 300 for a call that had marked 420.

**Cause.** The page added up the history, and a `Mark` is no event.

**Fix.** An open claim counts as `GetTask` shows it.

**Test.** "a call under way counts with the amount that it has marked" in `test/console/moved.test.js`.
