# O501: the copy of a held cluster names too late a time

Status: fixed.

A model tester found it. A restored cluster is backed up, or given a standby (`--standby`), while it is still held, and is then lost. `restore` and `promote` say to reconcile from the second copy's time, which is after all that is missing. A salvage of its folders gives the right time.

**Cause.** A copy did not know that its source lacked writes.

**Fix.** A page of the log says whether its partition is held. A backup and a standby keep that, and `restore` and `promote` then ask for the providers' whole books. Giving the earlier time instead would have made the copy seem to lag.

**Test.** `TestACopyOfAHeldClusterNamesNoTimeToReconcileFrom`.
