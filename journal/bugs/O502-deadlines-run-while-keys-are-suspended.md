# O502: deadlines run while all keys are suspended

Status: fixed.

A model tester found it. One of six nodes, which keeps the directory, is started with `--restored`. Every key is suspended, but only its own partitions are held. The others cancel their unpaid trips, though no worker could pay.

**Cause.** A recovery of the directory suspends every key, and only some partitions are held.

**Fix.** No partition counts time while an agent's or operator's key waits for its confirmation after a loss, and `status` says so. A revocation's suspensions do not count, or one namespace could stop every other's deadlines. First keys do not count either.

**Test.** `TestAPeriodStandsStillWhileWorkersKeysAreNotTaken`.
