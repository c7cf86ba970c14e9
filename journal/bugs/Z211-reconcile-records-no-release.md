# Z211: reconcile says done, and records no release

Status: fixed.

A model tester found it on real nodes. A statement had a capture and a release under one id.

**Cause.** The release was taken for the capture, and `reconcile` compared only keys.

**Fix.** An event names a part only if both the id and the direction agree. An `add` below 0 is a refund. `reconcile` also compares purposes.

**Test.** `internal/server/ledger/testdata/scenarios/outside_events.txt`, and `TestSalesAgreeWithTheBank`.
