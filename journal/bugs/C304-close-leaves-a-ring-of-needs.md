# C304: a close leaves a ring of needs

Status: fixed.

A model tester found it on real nodes. A room, a transfer and a flight home needed each other in turn, and none was ever cancelled.

**Cause.** The close broke only rings of two.

**Fix.** An effect does not wait for a later one that waits for it through others.

**Test.** `internal/server/ledger/testdata/scenarios/failed_cancels.txt`.
