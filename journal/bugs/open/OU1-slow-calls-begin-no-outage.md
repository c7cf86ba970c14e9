# OU1: calls that pile up at a provider begin no outage

Status: open.

It showed in [one run](../../provider-outage.md#on-the-fleet) of `provider_outage.py fleet=1`. A provider was already over its capacity when it failed, so tens of thousands of calls stood in its queue.
They all fell in doubt, the nodes ran short of memory, and other providers' new tasks were refused. The backlog had not drained when the run ended.

**Cause.** An outage begins only once tools report failures. Nothing bounds the calls that are in flight before that, and each has a live attempt.

**Fix.** None yet. A partition could also pause a provider whose calls in flight are many times their usual number and age. That must not catch a rack's loss, or a provider whose calls vary from seconds to minutes.

**Test.** `TestKnownOU1CallsThatPileUpAtAProviderPauseItsClaims` is the expected failure.
