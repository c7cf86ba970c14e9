# A715: Stale in a task group is retried

Status: fixed.

A model tester found it on real nodes. Under Temporal, a Stale call within an `asyncio.TaskGroup` was retried for ever with its outdated approval.

**Cause.** The fix of K714 unwrapped only pauses.

**Fix.** A group that has only pauses and the ledger's errors is taken for its first.

**Test.** `test_a_stale_call_in_a_task_group_is_not_retried`.
