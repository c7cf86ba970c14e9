# K101: a voter that cannot hear stops an election after a missed recovery

Status: fixed.

A tester (a model) found it while trying to break the fix of [I60](I60-away-voters-grant-before-they-hear.md), which caused it. Twelve partitions with two sound voters of three had no leader for over a minute.

**Cause.** The search waited for every holder that was not silent, and this one went on sending.

**Fix.** A holder that answers no pings is excused too. One whose pings are answered while its shard is stuck is still waited for.

**Test.** `TestADeafVoterDoesNotStopAGroupThatMissedARecovery`.
