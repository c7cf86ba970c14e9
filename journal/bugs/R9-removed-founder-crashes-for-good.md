# R9: a founder that was removed panics at every start

Status: fixed.

An independent tester (a model) cut a node off as `init` ran, removed it, and let it back.

**Cause.** It joined under a new id, but still counted as a founder. So it stored the first directory, which lacks that id.

**Fix.** Only a node with a founder's id is one.

**Test.** `TestAFounderThatWasRemovedBeforeItHeardOfTheClusterJoinsAnew`.

**Cost.** None. A folder that already has the fault holds no data, and must be emptied.
