# M201: a webhook counts a fall in price twice

Status: fixed.

A model tester found it on real nodes. The bank's event for an `add` of −200 took 200 off again.

**Cause.** The receipt of an `add` was never compared with an event.

**Fix.** An event names a part only if both the id and the direction agree. An `add` below 0 is a refund.

**Test.** `internal/server/ledger/testdata/scenarios/outside_events.txt`, and `TestSalesAgreeWithTheBank`.
