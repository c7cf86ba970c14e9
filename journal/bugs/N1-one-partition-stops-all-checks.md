# N1: one partition stops all checks

Status: fixed.

An independent tester (a model) found it in d979f05. A partition with no majority stops the checks of the providers whose queue it has.

**Cause.** Nothing stood in for the queue's owner.

**Fix.** A node whose polls or announcements find no leader asks that partition until it answers. After 3 s it sends them to the next partition that serves (`shard/standin.go`).

**Test.** `TestChecksGoOnWhileTheirQueuesPartitionHasNoMajority`.

**Cost.** While nodes disagree about the owner, a provider has two queues, each with its own `max_checks`. Nodes of 0.3.0 keep to the first owner.
