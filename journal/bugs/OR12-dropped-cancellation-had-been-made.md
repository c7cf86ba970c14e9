# OR12: a close drops a cancellation that had already been made

Status: fixed. It was never released.

`go run ./cmd/simulate -seed 60495` failed at c3f47caf, and so did seed 21771. A worker cancelled a room for a replacement, and its answer never reached the ledger. The task was then closed, keeping, which dropped
the cancellation. The room was gone, but it stayed COMMITTED, counted in the totals, and was listed as CANCEL_REFUSED. The simulator's audit is unchanged, and fails any seed that does this.

**Cause.** The first fix for [N106](N106-keeping-close-halves-a-replacement.md). The ledger does not log who has a chore, so it dropped a cancellation that was made like one that was not.
In 0.6.0 the cancellation was repeated, and the room was always LOST.

**Fix.** The close itself drops nothing. The leader withdraws the offer, and drops the cancellation in a later entry if the queue's answers prove that no worker had it.
Otherwise the cancellation goes on, as in 0.6.0. See [unwanted-chores.md](../unwanted-chores.md).

Tests: `TestAnUnwantedCancellationIsDroppedOnlyIfNoWorkerCanHaveHadIt` in `chores`, and `unwanted.txt` among the ledger's scenarios.
