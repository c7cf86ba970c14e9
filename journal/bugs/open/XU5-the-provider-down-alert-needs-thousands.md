# XU5: `IntentledgerProviderDown` needs thousands of failed calls

Status: open.

A model tester failed 1,000 calls in a row on 48 partitions, and the alert had nothing to fire on.

**Cause.** An outage needs 128 failed calls in one partition, and the rule reads nothing else.

**No fix has been tried.** Alert on a provider's share of failed calls.

**Test.** `test/finds/alerts/provider_down_alert_needs_thousands.py`.
