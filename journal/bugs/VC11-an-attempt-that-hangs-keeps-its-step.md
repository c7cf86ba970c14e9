# VC11: an attempt that hangs keeps its step

Status: fixed.

A model reviewer found it by reading the manual and the journal of 0.7.0. An attempt with no `deadline` that hung between calls kept its step for ever, and nothing showed it.

**Cause.** Its process goes on renewing the lease, and the leader listed only calls under way.

**Fix.** The leader lists an attempt that has called and decided nothing for ten minutes, and counts it in `calls_hanging`. An operator can then fence it. It leaves the list when it goes on or ends.
A default deadline was rejected: work that takes longer would be cut off at every retry.

**Test.** `TestAnAttemptThatOnlyRenewsItsLeaseIsListed` in internal/rigs/sim.
