# W201: a release hides a capture by hand

Status: fixed.

A model tester found it on real nodes. A hold was captured in the dashboard and then released by a step. The capture's event changed nothing.

**Cause.** The event was taken for the release, which has the payment's id too.

**Fix.** An event names a part only if both the id and the direction agree. An `add` below 0 is a refund. The capture now lists the sale as CANCEL_UNPROVEN.

**Test.** `internal/server/ledger/testdata/scenarios/outside_events.txt`.
