# M227: a second refund of a cancelled sale's whole amount vanishes

Status: fixed.

A model found it with a generated test of the rules. The event was accepted, and changed nothing.

**Cause.** Every refund of the whole amount was taken for the cancellation's own.

**Fix.** The sale remembers its events, and each cancellation explains one refund.

**Test.** `internal/server/ledger/testdata/scenarios/outside_events.txt`.
