# O520: a recorded cancellation is dated to the run

Status: fixed.

A model tester found it. `reconcile --apply` records May's cancellation in June. June's true statement is then said to lack it.

**Cause.** A finding had no date of its own, so `provider_calls.go` gave the time at which the claim last moved. That time also changes when a cancelled sale is listed later.

**Fix.** A finding has `made_at_ms`, which `reconcile` takes from the cancellation's line, or else from the end of the statement's period. From level 6 the claim keeps that date for as long as it is COMPENSATED.

**Tests.** `TestARecordedCancellationStaysInItsPeriod`, `TestACancellationKeepsItsDateWhenItsSaleIsListedLater` and `test/finds/operator/reconcile_dates_a_cancellation_to_its_own_run.py`.
