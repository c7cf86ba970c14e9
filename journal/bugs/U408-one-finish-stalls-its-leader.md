# U408: one Finish stalls other trips for seconds

Status: fixed.

A model tester found it on real nodes, in 07d5debb. A trip has 3,000 holds and then a charge. One `Finish` requires a payment for each of 1,000 nights. Other trips wait for several seconds. Release 0.7.0 answers at once, though wrongly (C303).

**Cause.** `meeting` in `ledger/requires.go` reads all of a slot's holders for each search, and `maxCoverSearches` counts only the searches.

**Fix.** The holders of a longer search count towards a `Finish`'s bound. Past about 160,000 it is `invalid_argument`, and must require less. A deadline's search has no such bound, since it must not cancel a paid trip.

**Test.** `TestAFinishReadsABoundedNumberOfHolds` in `internal/server/ledger`, and `test/finds/new-limits/one_finish_stalls_its_leader.py`.
