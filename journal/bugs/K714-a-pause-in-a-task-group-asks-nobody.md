# K714: a pause in a task group asks nobody

Status: fixed.

A model tester found it on real nodes. Under Temporal, a guard's `Pause` within an `asyncio.TaskGroup` left its activity as an `ExceptionGroup`, with no approval.

**Cause.** `as_step` caught only a bare `Pause`.

**Fix.** A group that has only pauses (and see A715) is taken for its first. One with any other error stays a failure, which Temporal retries.

**Test.** `test_a_pause_in_a_task_group_is_a_pause_unless_another_task_has_failed`.
