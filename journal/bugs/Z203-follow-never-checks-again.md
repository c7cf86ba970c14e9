# Z203: a backup that cannot be restored shows as fresh

Status: fixed.

A tester (a model) found it in 0.7.0. A bit flipped in an old file under `backup --follow`. Fifteen days later the backup's time was fresh, and the restore failed.

**Cause.** The folder was checked only at the start of a run, and a large one only in part.

**Fix.** Every run reads the whole folder before it moves the time on. `--follow` goes on reading, a partition at a time, and rests nine times as long as it reads. A run now costs what is stored, and not only what is new.

**Test.** `TestABackupThatFollowsFindsLaterDamage`.
