# TS5: a task's page leaves out what support needs

Status: fixed.

A tester (a model) found it in 0.6.0. After a swap both rooms read the same. An amended charge showed only its last receipt. A parked claim's reason was only in the queue. "zurich" did not find "Zürich".

**Cause.** Only the leader's list of waiting claims knows why one waits, and it could not be asked for one task. The search folded only case.

**Fix.** `ListWaiting` takes `of_task`. A cancelled effect shows its receipt, its time and its successor, and an amended one each part. A search takes words, and drops accents.

**Test.** "a task's page says why its claim waits" in `test/console/people.test.js`.
