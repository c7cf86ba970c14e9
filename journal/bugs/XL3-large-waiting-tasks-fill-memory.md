# XL3: 5,400 finished trips of 70 KiB fill the nodes

Status: fixed.

A model tester ran trips with a plan of 70 KiB and one voided call, which is rechecked for a day. After 5,400 the idle nodes of 1 GiB refused every new task.

**Cause.** A task with over 64 KiB of history was never shelved, so that none would hold the loop for long when it was read back. It also kept its last 128 KiB in memory.

**Fix.** Tasks of up to 1 MiB are [shelved](../shelved-tasks.md#large-tasks), and longer ones give up their history. Chores and the list of waiting claims read back a bounded number of bytes at a time.

**Test.** `TestATaskThatOnlyWaitsKeepsNoPayloadInMemoryWhateverItsSize`.
