# C316: a refund's event that overtakes its capture's is dropped

Status: fixed.

A model tester found it on real nodes. It was CONFLICT, so the ledger had 300 and the bank 220.

**Cause.** Nothing had been paid yet.

**Fix.** It is UNRESOLVED if a capture of what is held would allow it, so the provider sends it again.

**Test.** `internal/server/ledger/testdata/scenarios/outside_events.txt`.
