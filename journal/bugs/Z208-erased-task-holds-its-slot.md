# Z208: an erased task holds its exclusive slot for ever

Status: fixed.

A tester (a model) found it. The namespace's period erased a task that held a locker. Nothing could free that slot afterwards.

**Cause.** An exclusive slot did not keep a task, and a tombstone never changes.

**Fix.** An exclusive slot that has no end in time keeps its task until the effect ends or the accounts are released. From level 6 that also holds for a task that is closed with a period of its own, and `task close` says so.
For such a task, the unit that the namespace has stated decides. With none, a span is time if it ends between 2000 and 2243 in some unit. So seats 3 to 5 keep their task, and a meeting in minutes does not.

A position has only a digest of its kind, so the kind comes from the claims. A request reads at most 1,024 of them, and judges any other slot by its numbers.

**Rejected.** Letting a tombstone release its slots: followers, mending, backups and standbys all rely on its never changing. So a tombstone that an earlier release made keeps its slot.

**Tests.** `TestATaskWithItsOwnPeriodStaysUntilItHasGivenItsSeatsBack`, `TestAStatedUnitSaysWhetherASlotKeepsItsTask`, `TestWhenAPeriodOfThirtyDaysClosesATask` and `TestATaskWithItsOwnPeriodStaysUntilItHasGivenItsLockerBack`.
