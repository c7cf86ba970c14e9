# O304: reconcile ends a hold that was partly released

Status: fixed.

A tester (a model) found it. A line releases 100 of a hold of 500. `reconcile --apply` ends the whole hold and frees its slot, and yet prints that the line was refused.

**Cause.** `parse` in `internal/tools/reconcile/statement.go` drops a release's amount. `record` in `apply.go` takes the ended sale that it gets back for a refusal.

**Fix.** The ledger refuses an imported release of another amount than is held.

**Test.** `TestOnlyAWholeReleaseEndsAHold`.

Script: `test/finds/operator/reconcile_ends_a_hold_that_was_partly_released.py`.
