# YO4: a second salvage forgets that its backup lacked older tasks

Status: fixed.

A model tester salvaged a cluster that was still held after the restore of a salvage. It named a time before which nothing was missing, and 31 of 60 older trips booked again.

**Cause.** A restored cluster kept only its backup's name and time.

**Fix.** That name says whether the backup may lack older tasks.

**Test.** `TestASalvageRemembersThatItsClustersBackupLackedOlderTasks`.
