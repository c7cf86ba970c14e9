# B202: a salvage drops a backup's keys and settings

Status: fixed.

A tester (a model) found it in 0.7.0. An old folder and a newer backup gave the backup's tasks and the folder's catalog. A revoked key worked, and an ended retention erased a task.

**Cause.** A backup's catalog was never read.

**Fix.** The newest catalog of all folders and backups is taken. One that has a change which the newest lacks is merged in, as in a recovery. The result also has the highest level of its sources.

**Test.** `TestKeysAndSettingsLastThroughEveryWayOfCopying`, with "a salvage of an old folder and a new backup", and `TestCatalogsOfTwoHistoriesAreJoinedStrictly`.
