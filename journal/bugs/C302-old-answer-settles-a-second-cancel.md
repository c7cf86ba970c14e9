# C302: an old answer settles a second cancel

Status: fixed.

A model tester found it on real nodes. A paused worker's CANCELLED, for a cancellation that had failed, ended the next one before it went out. The bank kept 300.

**Cause.** A chore's id did not say which cancellation it was.

**Fix.** Its mark now has the number of failed cancellations, and an answer with another is ignored.

**Test.** `internal/server/ledger/testdata/scenarios/failed_cancels.txt`.
