# XW4: no page says that a provider is down

Status: fixed. Found by a model tester, in a browser.

A provider fails every call, and 3,708 steps are refused as PROVIDER_DOWN. The console shows only waiting claims, beside "Most leave by themselves within seconds".

**Cause.** An outage was only in the metrics.

**Fix.** Status has each provider's `outage_ms`, and the queue, the providers' page and each open task's page name a provider that is down. The refusal is still not in a task's history, since that would add a write for each caller just when they pile up.

**Test.** "a provider that is down is named on the queue, among the providers and on a task's page" in `cluster.test.js`.
