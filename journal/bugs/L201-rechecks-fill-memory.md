# L201: rechecks fill memory for a day

A model tester found it on real nodes. After 64,000 finished trips whose first call had timed out, idle nodes of 1 GiB refused every new task.

**Cause.** A voided claim is rechecked for a day. Its task is live for that long, and every replica kept every live task in memory.

**Fix.** Tasks that only wait are [shelved](../shelved-tasks.md).

**Test.** `TestTasksThatOnlyWaitLeaveMemoryAndAreStillListed` and `TestAShelvedTaskIsFollowedAndMetOnceByANewLeader`.

**What is left.** The leader still keeps a record for each watched claim. By arithmetic, about a million of those in a day would still make nodes of 1 GiB shed new tasks.
