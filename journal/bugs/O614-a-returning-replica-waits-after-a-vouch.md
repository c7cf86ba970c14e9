# O614: a replica that returns after a vouch is not rebuilt

Status: fixed.

A model tester found it. A node returns with writes that a vouch has given up. In an idle partition its replica neither erases itself nor catches up, so one more failure stops the partition.

**Cause.** The leader's probe names an entry from before the two histories parted, and a large probe carries no entries. Raft answers an append below its commit index by acknowledging that index, which here lay
beyond the leader's log. The leader held that answer, and repeated the probe. By the code, once its log was as long it would have counted the replica for entries that the replica lacked. No loss was shown.

**Fix.** Such an append is acknowledged only to its own end, until the replica has committed an entry of the present term. The next append then shows the difference.

**Not tried.** Raft answers an old snapshot's offer in the same way. That takes a leader whose stored state is still from before the vouch.

**Tests.** `TestAHolderOfGivenUpWritesIsRebuiltThoughItsLogIsTheLonger` failed without the fix. `test/finds/operator/returning_replica_waits_after_a_vouch.py` does not always show the bug: my one run before the fix passed.
