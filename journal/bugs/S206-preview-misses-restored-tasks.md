# S206: a preview misses restored tasks

Status: fixed.

A tester (a model) found it. Just after a restore, `retention set` said that no task would be erased, and 400 were.

**Cause.** The preview read the store, which did not show the log yet.

**Fix.** It waits until the store shows all that was applied when it began.

**Test.** `TestOldTasksAmongYoungOnesArePreviewedAndErasedAfterARestore`.
