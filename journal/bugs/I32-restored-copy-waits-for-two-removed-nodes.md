# I32: a restored copy whose two fellow voters were removed never elects

Status: fixed.

A tester (a model) found it while trying to break the fix of [I9](I9-restored-replicas-wait-for-a-removed-node.md). 0.3.0 had it too. `vouch` did not help, and only a restore was left.

**Cause.** The removed voters' word was excused, but they still counted in Raft's quorum.

**Fix.** If a group has no majority without its removed voters, each of the others runs Raft without them, and owes a hold. Any two majorities of those others meet, and nobody heeds a removed node.
Ordinary moves then replace the removed ones. Nothing that is logged has changed.

A replica that has only missed the removals has the same membership, and must not lead alone. So this needs the directory to list the removed members for the group, which only a search after a loss brings about.

**Tests.** `TestARestoredCopyGoesOnWithoutAMajorityThatWasRemovedSince` failed without the fix. `TestAReplicaThatMissedTheRemovalOfItsFellowsDoesNotLeadAlone` fails without that condition.
