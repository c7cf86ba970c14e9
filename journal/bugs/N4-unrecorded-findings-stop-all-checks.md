# N4: unrecorded findings stop all checks

Status: fixed.

An independent tester (a model) found it in d979f05. Findings that cannot be recorded use up a provider's `max_checks`.

**Cause.** A worker names a batch in `working` while it tries to record its findings, and the queue extended it for as long.

**Fix.** In the queue, so for every SDK: a batch is no longer extended once the partition of one of its chores has fallen silent.

**Test.** `TestAChoreWhosePartitionIsDownGivesUpItsPlace`. **Cost.** If the provider is still at work on such a batch, `max_checks` is passed by that batch.
