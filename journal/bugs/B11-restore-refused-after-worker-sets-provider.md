# B11: a restore cannot go on after a worker has set its provider

Status: fixed.

An independent tester, a model, found it. A restore was interrupted, and a worker set its provider with a longer bound than the backup's. Every further restore failed with CONFLICT.

The restore set providers as any client does. It now takes that refusal as success, since the directory has then kept the stricter of each setting. It also sends no version: the
old cluster's could match by chance, and would then have shortened the worker's bound.

At level 2 there was a second cause. A changed setting must be logged by every partition, and one that was being restored refused that. So the worker, and the restore, waited for ever. Such a partition now logs it.

`TestARestoreKeepsTheStricterSettingsOfAWorkerThatCameEarly` in test/backup shows both. The fix costs nothing.
