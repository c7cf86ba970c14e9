# QB33: an erased task's names stay in a node's files after the feed has dropped them

Status: fixed.

An independent tester (a model) found a refund's key in a table and in the log 80 s after its task was erased, with `--keep 15s` and `--erase-within 20s`.

**Cause.** The feed dropped a batch with a plain delete, which only hides a record, and starts no round of erasure.

**Fix.** It erases every batch of events that it drops. To erase only those of erased tasks would not do: a task is mostly erased long after its events were dropped.

Test: `TestOldBatchesLeaveEveryReplicasStore`, whose store now keeps what is only deleted.

**Cost.** A node with a feed rewrites its tables about once in each `--erase-within`, as one with a retention period does.
