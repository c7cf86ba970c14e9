# XG20: a cancel holds its whole task in memory

Status: fixed.

A model tester cancelled eight of a task's 3,000 effects of 16 KB at once, which took 1.8 GiB.

**Cause.** The task's log, standing effects and history were all read whole, with their payloads.

**Fix.** They are read page by page, only what can match is kept, and at most 32 tasks are read at once. The history is read only if nothing else matches. The same eight cancels take 40 MiB. Their time still grows with the task.

**Test.** `TestOnlyWantedClaimsStayInMemory`.
