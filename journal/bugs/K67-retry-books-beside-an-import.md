# K67: a retry books beside an import that it was handed

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. A worker was handed an imported room, and was killed. Its retry chose other dates, and booked a second room.

**Cause.** A new attempt goes on counting on what the last was handed, and that also passed for having accounted for the import.

**Fix.** A retry owes an import with no step anew, unless it resumes a paused run.

**Test.** `unowned.txt` in `internal/server/ledger/testdata/scenarios`. The property test's witness had the same mistake, and now demands DRIFT. The first form of the fix caused [K125](K125-retried-step-stops-counting-on-an-import.md).
