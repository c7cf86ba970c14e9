# XU4: `IntentledgerChoresUnclaimed` pages beside a busy worker

Status: fixed.

A model tester had a provider fail fast, and the alert said that no worker takes its chores.

**Cause.** It sampled `provider_batches_out`, which was above 0 for a millisecond at a time.

**Fix.** The queue knows when it last handed a batch out. Chores count in `provider_chores_unattended` only a minute after that, and the rule reads nothing else.

**Test.** `TestAWorkerAttendsItsQueueBetweenTwoBatches`, a case of `test/console/alerts_test.yml`, and `test/finds/alerts/unclaimed_alert_pages_beside_a_worker.py`.
That script had the old rule written into it. It now works out the new one at each of 120 scrapes.
