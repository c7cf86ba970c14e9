# XU5: `IntentledgerProviderDown` needs thousands of failed calls

Status: fixed.

A model tester failed 1,000 calls in a row on 48 partitions, and the alert had nothing to fire on.

**Cause.** An outage needs 128 failed calls in one partition, and the rule read nothing else.

**Fix.** Each partition already counts how many more calls have failed than not. `provider_failed_calls` shows that, as long as those calls are in doubt, and the rule adds it up over the partitions.
Chance failures add a little in each partition, so the limit is 10 plus half the number of partitions. Counters of failed and made calls would give a plain share, but would cost series for every healthy provider, and jump with each change of leader.

**Test.** `TestFailedCallsAreCountedLongBeforeAnOutage`, a case of `test/console/alerts_test.yml`, and `test/finds/alerts/provider_down_alert_needs_thousands.py`.
That script refused to judge any other rule. It now works out the new one.
