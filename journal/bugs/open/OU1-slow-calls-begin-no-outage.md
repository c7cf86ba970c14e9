# OU1: calls that pile up at a provider begin no outage

Status: open in part.

It showed in [one run](../../provider-outage.md#on-the-fleet) of `provider_outage.py fleet=1`. A provider was already over its capacity when it failed, so tens of thousands of calls stood in its queue.
They all fell in doubt, the nodes ran short of memory, and other providers' new tasks were refused. The backlog had not drained when the run ended.

**Cause.** An outage begins only once tools report failures. Nothing bounds the calls that are in flight before that, and each has a live attempt.

**Fixed so far.** A provider whose piled calls would fill the memory is paused. [The outage's page](../../provider-outage.md#calls-that-pile-up) has the two designs. In one run the backlog drained, the audit was clean, and no other step failed.

**What is left.** That run fenced 7,581 healthy attempts, where 0.9.0 fenced 37,540, and other work's p99 was 7.5 s, from 22. Its generator ran late too, so the cause of the fencing is not known.

**Test.** `internal/server/chores/piles_test.go` has the pause. `test/failures/provider_outage.py BIN fleet=1` is the expected failure, and needs ten cores for about nine minutes.
