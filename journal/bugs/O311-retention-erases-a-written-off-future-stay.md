# O311: retention erases a written off future stay

Status: fixed.

A tester (a model) found it. A late booking for 150 days ahead is written off, and `task standing` lists it. The namespace's period erases the task without waiting for that stay.

**Cause.** `examineIdle` in `internal/server/ledger/idle.go` looks only at claims that were committed.

**Fix.** The spans of written-off duplicates count as those of effects do.

**Test.** `TestWhenAPeriodOfThirtyDaysClosesATask`.

Script: `test/finds/operator/retention_erases_a_written_off_future_stay.py`.
