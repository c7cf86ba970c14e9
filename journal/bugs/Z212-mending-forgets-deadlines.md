# Z212: mending forgets deadlines

Status: fixed.

A tester (a model) found it. A replica mended a table from a peer that had stopped earlier. About 160 of 1,200 deadlines then never passed.

**Cause.** The peer's list for upkeep was older than the replica's tasks, and the replay listed only closed tasks again.

**Fix.** It lists every task that needs upkeep.

**Test.** `TestAMendedStoreListsADeadlineAgain`.
