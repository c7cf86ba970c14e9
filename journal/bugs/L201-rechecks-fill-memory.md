# L201: rechecks fill memory for a day

Status: open in part.

A model tester found it on real nodes. After 64,000 finished trips whose first call had timed out, idle nodes of 1 GiB refused every new task.

**Cause.** A voided claim is rechecked for a day. Its task is live for that long, and every replica kept every live task in memory.

**Fix.** Tasks that only wait are [shelved](../shelved-tasks.md).

**Test.** `TestTasksThatOnlyWaitLeaveMemoryAndAreStillListed` and `TestAShelvedTaskIsFollowedAndMetOnceByANewLeader`.

The find's script now books all 90,000 trips, and new tasks still begin. A first run shared its cores with builds, and ran out of time at 86,634.

**What is left.** The leader still keeps a record for each watched claim: 500,000 take 307 MiB. So about a million in a day would make nodes of 1 GiB shed new tasks. `TestKnownL201WatchedClaimsTakeBoundedMemory` shows it.

**An attempt that failed.** The leader kept at most 4,096 watches whole. It packed the sleeping ones into two trees, by name and by time, and unpacked each when it was due or its claim moved.
The tests of package `chores` passed, and 500,000 watches took 72 MiB. That misses the test's 64, still grows with every claim, and helps no claim in doubt, so it was not kept.

A bound needs rechecks that are driven from the store, and replicas that keep no name of a shelved task.
