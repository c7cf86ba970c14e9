# O520: a recorded cancellation is dated to the run

Status: open. No fix has been tried.

A model tester found it. `reconcile --apply` records May's cancellation in June. June's true statement is then said to lack it.

**Cause.** A finding has no date of its own, so `provider_calls.go` gives that of its record.

**Test.** `test/finds/operator/reconcile_dates_a_cancellation_to_its_own_run.py`.
