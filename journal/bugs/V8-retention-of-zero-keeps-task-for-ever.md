# V8: a retention of zero keeps a task for ever

Status: fixed.

An independent tester, a model, found it. `task close --retention 0s` exited with 0, and kept the task for ever. No later close could change that.

In the API 0 means no retention. The command now refuses it, and names `1ms`. Reading it as "at once" would have erased the tasks of any script that meant "never". The SDKs
document 0 as never, and it is their default. A task that was closed so can now [be given a retention](J12-closed-task-can-never-be-erased.md).

`TestARetentionOfZeroIsRefusedAndAClosedTaskCanStillBeErased` in test/api shows it.
