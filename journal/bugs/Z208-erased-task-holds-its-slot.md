# Z208: an erased task holds its exclusive slot for ever

Status: fixed.

A tester (a model) found it. The namespace's period erased a task that held a locker. Nothing could free that slot afterwards.

**Cause.** An exclusive slot did not keep a task, and a tombstone never changes.

**Fix.** An exclusive slot that has no end in time keeps its task until the effect ends or the accounts are released. A task that is closed with a period of its own is still erased, as its closer asked, and needs `--release-accounts` before that.

**Test.** `TestWhenAPeriodOfThirtyDaysClosesATask`.
