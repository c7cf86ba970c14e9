# L201: rechecks fill memory for a day

Status: open in part.

A model tester found it on real nodes. After 64,000 finished trips whose first call had timed out, idle nodes of 1 GiB refused every new task.

**Cause.** A voided claim is rechecked for a day. Its task is live for that long, and every replica kept every live task in memory. The leader also kept 640 bytes for each watch.

**Fix.** Tasks that only wait are [shelved](../../shelved-tasks.md), and a sleeping watch is about 60 bytes.

**Test.** `TestTasksThatOnlyWaitLeaveMemoryAndAreStillListed`, `TestAShelvedTaskIsFollowedAndMetOnceByANewLeader` and `TestWatchedClaimsTakeLittleMemory`, which was the expected failure.

**What is left.** Three nodes of 768 MiB take about 500,000 claims in doubt, and then refuse new tasks. The aim is a million. [The entry on shelving](../../shelved-tasks.md#claims-in-doubt) says where the memory goes.
`TestKnownL201ClaimsInDoubtTakeLittleMemory` is the expected failure.
A million steps that an [outage](../../provider-outage.md#a-million-waiting-steps) has refused do fit.
