# O10: a key that is made in the first moment of a restore stops it for good

Status: fixed.

An independent tester (a model) had a set-up job repeat `key create workers` until there was a cluster. The backup had a key of that name, so every restore failed with `already_exists`.

**Cause.** Keys can be created once the cluster exists, which is before the backup's arrive, and a name is never freed.

**Fix.** Both secrets may be in use, so the restore gives the backup's key another name, and says so. Refusing to create keys meanwhile would not do: the directory does not know when a restore has ended.

**Test.** `TestAKeyThatIsMadeBeforeTheBackupsKeysArriveStopsNoRestore`.
