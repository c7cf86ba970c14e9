# OR12: a close drops a cancellation that had already been made

Status: open.

`go run ./cmd/simulate -seed 60495` fails at c3f47caf, and lead found that seed 21771 does too. A worker cancelled a room for a replacement, and its answer never reached the ledger. The task was then closed, keeping, which dropped
the cancellation. The room is gone, but it is COMMITTED, counts in the totals, and is listed as CANCEL_REFUSED. The simulator's audit is unchanged, and fails any seed that does this.

**Cause.** The fix for [N106](N106-keeping-close-halves-a-replacement.md). The ledger does not log who has a chore, so it drops a cancellation that was made like one that was not.
In 0.6.0 the cancellation was repeated, and the room was always LOST.

**Way out.** Look the room up at the provider, and settle it as `cancelled` or `exists`.

**A fix** must ask the provider whether a committed effect still stands, which no chore does, or log each hand-out of a replacement's cancellation and drop only those that had none.

Test: [close_drops_cancellation_that_was_made.py](../../test/known/finds/admitted/close_drops_cancellation_that_was_made.py), which is expected to fail.
