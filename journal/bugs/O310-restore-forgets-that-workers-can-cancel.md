# O310: a restore forgets that a provider's workers can cancel

Status: fixed.

A tester (a model) found it. After a restore, a worker that only checks happened to poll first. A close then listed a room as one that nobody can cancel.

**Cause.** The backup had `can_cancel`, and only a standby took it over.

**Fix.** A restore sets it too. No worker's newer word is overwritten, since partitions take no polls until they are restored.

**Test.** `TestARestoreKeepsThatAProvidersWorkersCanCancel`.
