# P1: a check sends a call after a deadline

Status: fixed.

An independent tester (a model) found it. In Python, an attempt's deadline passed while its claim was on the way. The idempotent check then charged
up to half of 600 orders whose tool had never run.

**Cause.** A grant counted as sent unless its worker said otherwise, by a decline or by a mark after 20 ms. A deadline, an abort, a close, an outage
or a kill could each stop that message. T2, T15, W7, W8 and J1 have the same cause.

**Fix.** A claim asks with `start_unread` to be granted as unread, and the SDK hands the token out only once the read is on record. A worker that stops
earlier has nothing to get through. The ledger does this only where the provider needs the token, by its settings or by the worker's own knowledge: elsewhere a
kill would void a real call. A claim that does not ask, as from a released SDK, starts as read. The three SDKs' timers are gone. Against an older cluster they
send the unread mark at once, which leaves the old gap until the upgrade ends.

**Tests.** `before_the_call.txt` in test/conformance ends a worker in four ways at two points, for every SDK. `TestNoCheckCallsForAWorkerThatEndedBeforeItsRead`
forces the same in Go, with the answers held back. `unread.txt` has the ledger's side. The agents of the simulator, test/promises and test/model do not ask for
`start_unread` yet, so they cover only the marks.

**Cost.** One more write for each effect at such a provider. A Python coroutine awaits it: see [SP2](open/SP2-token-holds-up-the-event-loop.md).

**What is left.** If the read lands and its answer is lost, the tool gets no token and a check may still make the call that it had asked to make. A hold puts
unread claims in doubt, since their read may be in the history that was lost.

[unwanted-chores.md](../unwanted-chores.md) says why the rest cannot be prevented.
