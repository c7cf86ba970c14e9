# OU1: calls that pile up at a provider begin no outage

Status: open in part.

It showed in [one run](../../provider-outage.md#on-the-fleet) of `provider_outage.py fleet=1`. A provider was already over its capacity when it failed, so tens of thousands of calls stood in its queue.
They all fell in doubt, the nodes ran short of memory, other providers' new tasks were refused, and 37,540 healthy attempts were fenced.

**Cause.** An outage began only once tools reported failures, and nothing bounded the calls in flight before that. The fencing came last: the generator, swollen by the backlog, stood still in a collection and sent no renewals.
[The outage's page](../../provider-outage.md#why-healthy-attempts-were-fenced) has each link of that chain.

**Fixed so far.** A provider is paused once its queue outgrows its stated capacity, or would fill the memory. A busy Go process no longer leaves sound nodes, and callers that loop are slowed at once.
In one run no healthy attempt was fenced, no node was short of memory, no bystander's step failed, and the audit was clean. That run's generator also collects less often. With the old one, 6 were fenced.

**What is left.** A bystander's p99 was 285 ms in its worst 30 s, against 16 ms when calm, and the script allows 100. About 4,100 of over 2 million Begins were shed and sent again. The cure needs a stated capacity ([OU3](OU3-hanging-calls-need-a-stated-capacity.md)).

**Test.** `internal/server/chores/piles_test.go`, `TestAnAnswerThatABusyProcessHasYetToReadIsNoSilence` and `TestACallerThatAsksInALoopWaitsAtTheLedger`.
`test/failures/provider_outage.py BIN fleet=1` is the expected failure. It needs ten cores and 30 GB for about nine minutes.
