# CI10: closing the store can spin for ever

Status: fixed.

The store's tests, with the race detector, once had not ended after 28 minutes. They used three cores, and had started over 10 million goroutines, where a whole run now starts 90,000. The dump of their stacks crashed.

**Cause.** Pebble tries a failed flush or compaction again at once, on a new goroutine, until it is closed. `Close` first waited for a reclaim, the compaction that follows a dropped or replaced partition or an erasure. That wait could be endless in two ways:

- `Close` refuses the writes of compactions, to end them. One of level 0 that was due was then picked again each time, ahead of the reclaim. A node that was asked to stop never did.
- The reclaim waited for a flush that kept failing, as on a full disk. `Close` gave up after 5 s, and left Pebble retrying some 20,000 times a second. So did a stalled writer, which keeps Pebble from closing. The test of a full disk left such a store behind in most runs.

Both repeat in a test. The second explains the goroutines, and only the first can hang a run. That the run met the first is inferred: 630 repeats of the likeliest test, `TestReadsBesideTheLaneSeeAWholeState`, did not.

**Fix.** `Close` stops Pebble's scheduler, and then cancels the reclaim. Without the first step Pebble may panic at the second. It exports its scheduler only without the timer, so the store has that timer now.
A store that `Close` gives up on halts at its next table.

**Wrong guess.** The two slowest tests were suspected, because the fixes of VE9 and RQ1 had changed their code. Each takes 25 s with the detector, and neither has a loop without a bound.

**Tests.** `TestCloseEndsThoughADueCompactionIsAheadOfAReclaim` and `TestAClosedStoreDoesNotRetryItsFailedFlush`.
