# I2: a restore drops the backup's stricter settings

Status: fixed.

A tester (a model) found it in 0.3.0. A bound of an hour became the second that an early worker had set, so a late call could book twice.

The backup held the stored `if_version` of [I1](I1-backup-is-refused-after-an-upgrade.md). The directory refused the restore's request as a stale edit, and the restore took
that CONFLICT for the one that keeps the stricter of each setting. It now sends no condition.

Test: `TestARestoredProviderIsSetWithNoCondition` in `internal/server/frontend`.
