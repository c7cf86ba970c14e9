# ZO1: a backup takes a compacted log for no loss

Status: fixed.

A model tester read this, and a test with stand-in nodes showed it. Disks are put back, and a backup has the ledger held while one partition is down. That one comes back and serves. The next run of the backup said that the loss had had its hold, and left it unheld.

**Cause.** The backup asks each partition that has had no hold whether its log goes on from the copy. It took "the log no longer reaches back so far" for a yes.

**Fix.** It then compares the partition's tasks, as a usual run would, and keeps nothing of what it reads.

**Test.** `TestAPartitionWhoseLogIsCompactedIsHeldIfItsTasksShowALoss`. It has not been shown on real nodes.
