# I31: folders that are put back with only the files of /dev/shm that differ bring no hold

Status: fixed.

A tester (a model) found it while trying to break the fix of [Y6](Y6-restored-witness-hides-folders-put-back.md). 0.3.0 had it too. A committed slot was granted again.

**Cause.** The label had the same content until a restart, so such a tool wrote only the witness. Its new ctime alone proved nothing, since the node's own store into a swapped-out page moves that too.
A copy that was taken during a start had a second gap: its label held no ctime at all.

**Fix.** The node looks at the ctime after each store, and keeps the label up to date, from the moment that it maps the witness. Any other ctime is then another's write.
The seal says so with a value that is no ctime. A witness that 0.4.0 left is judged as before.

**Cost.** Two `stat` calls for each sync. A `touch` of the witness alone now makes the disk count as old, as does a kill in the microseconds after a store that moved the ctime.

**Tests.** `TestAWitnessThatIsPutBackAloneShowsThatItsFolderIsOld` and `TestAWitnessThatWasCopiedDuringAStartShowsThatItsFolderIsOld` failed without the fix.
The old guard for ordinary restarts moved the ctime of a stopped node's witness, which no kernel does. It became `TestAWitnessWhoseCtimeMovesAsTheNodeWritesIsBelieved`,
and `TestAWitnessWhoseCtimeAloneMovedUnderAnEarlierReleaseContradictsNothing`.
