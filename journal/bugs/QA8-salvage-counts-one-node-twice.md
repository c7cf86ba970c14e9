# QA8: salvage counts one node twice

Status: fixed.

An independent tester (a model) gave `salvage` a node's folder and an older copy of it. That node had missed 20 acknowledged bookings, and `salvage` gave no warning.

**Cause.** It counted folders to see whether it had a majority of a partition's logs.

**Fix and cost.** It counts the partition's members, by the id in each folder. A folder whose id cannot be read counts for none, so it may bring a needless warning.
Old copies of two different nodes still pass for a majority, since nothing in them shows that the cluster went on.
So `salvage` speaks only for the writes before the time that it prints, and says that the folders cannot show whether the ledger served after that.
That time was too late if the copies had been started, and had waited a minute for the third node. It is now [that of the partitions' last entries](SG2-salvage-trusts-logs-that-were-cut-short.md).

**Tests.** `TestASalvageHasEveryAcknowledgedWriteOfAKilledCluster` and `TestASalvageIsDatedByItsPartitionsLastEntries`.
