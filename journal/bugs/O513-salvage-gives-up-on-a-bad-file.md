# O513: a salvage gives up on a backup with a bad file

Status: fixed.

A model tester found it. One bit flips in one file of a backup. `salvage` then exits with 1 and makes nothing, so the tasks that only the backup's sound files have cannot be had.

**Cause.** It read the backup as a restore does, and stopped at the first damage.

**Fix.** It reads each file alone, up to any damage, and names those that it could not finish.

**Test.** `TestASalvageKeepsTheSoundFilesOfADamagedBackup`.
