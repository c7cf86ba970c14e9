# T213: a salvage of a standby gives a wrong time

Status: fixed.

A tester (a model) found it in 0.7.0. The folders of a standby with no first copy were salvaged with no warning, and `restore` said to reconcile from after ten missing bookings.

**Cause.** A salvage took its cluster to have had every write until the nodes stopped.

**Fix.** It reads each partition's hold. A standby gives the time of its copy, and so does a cluster that is still held after a restore or a promotion. An unfinished copy or restore, any other hold, and a cluster that has moved `may lack tasks of any age`. The backup records that, and `restore` then asks for the providers' whole books.

**Test.** `TestASalvageKnowsWhatAStandbyOrAHeldClusterLacked`.
