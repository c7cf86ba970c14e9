# Z208: an erased task holds its exclusive slot for ever

Status: fixed.

A tester (a model) found it. The namespace's period erased a task that held a locker. Nothing could free that slot afterwards.

**Cause.** An exclusive slot did not keep a task, and a tombstone never changes.

**Fix.** An exclusive slot that has no end in time keeps its task until the effect ends or the accounts are released. From level 6 that also holds for a task that is closed with a period of its own, and `task close` says so.
Letting a tombstone release its slots was rejected: followers, mending, backups and standbys all rely on its never changing. So a tombstone that an earlier release made keeps its slot.

**Test.** `TestWhenAPeriodOfThirtyDaysClosesATask` and `TestATaskWithItsOwnPeriodStaysUntilItCanGiveItsSlotBack`.
