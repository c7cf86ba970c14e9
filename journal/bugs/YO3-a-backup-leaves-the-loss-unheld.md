# YO3: a backup leaves the partition with the loss unheld

Status: fixed.

A model tester put six disks back, and kept one node down. The backup held every partition but the one that had shown the loss. A later run could say that all had been held.

**Cause.** That partition came last, after the others had all answered. And its word that it had been held stood for all.

**Fix.** Every partition that answers is held. A run takes the loss for known only if each partition has had its hold, or does not show a loss itself.

**Test.** `TestABackupHoldsEachPartitionThatLostWritesWhicheverIsDown`.
