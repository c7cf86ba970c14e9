# XU4: `IntentledgerChoresUnclaimed` pages beside a busy worker

Status: open.

A model tester had a provider fail fast, and the alert said that no worker takes its chores.

**Cause.** It samples a gauge that is above 0 for a millisecond at a time.

**No fix has been tried.** Count the batches that are handed out.

**Test.** `test/finds/alerts/unclaimed_alert_pages_beside_a_worker.py`.
