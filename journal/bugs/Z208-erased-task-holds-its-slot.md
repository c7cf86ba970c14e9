# Z208: an erased task holds its exclusive slot for ever

Status: fixed, except for a task with its own period and a span that is no time.

A tester (a model) found it. The namespace's period erased a task that held a locker. Nothing could free that slot afterwards.

**Cause.** An exclusive slot did not keep a task, and a tombstone never changes.

**Fix.** An exclusive slot that has no end in time keeps its task until the effect ends or the accounts are released. From level 6 a slot with no span also keeps a task that is closed with a period of its own, and `task close` says so.
Letting a tombstone release its slots was rejected: followers, mending, backups and standbys all rely on its never changing. So a tombstone that an earlier release made keeps its slot.

**Open.** Such a task does not know whether a span of 3 to 5 is nights or seats. Taking every span that ends before 10,957 for seats was tried, and kept the released fixtures' own story from erasing a stay.

**Tests.** `TestKnownZ208ATaskWithItsOwnPeriodStaysUntilItHasGivenItsSeatsBack`, `TestWhenAPeriodOfThirtyDaysClosesATask` and `TestATaskWithItsOwnPeriodStaysUntilItHasGivenItsLockerBack`.
