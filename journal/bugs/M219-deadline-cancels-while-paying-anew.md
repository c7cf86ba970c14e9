# M219: a deadline cancels a trip that is paying anew

Status: fixed.

A model tester found it on real nodes. A live step was replacing the charge for other nights.

**Cause.** The deadline waited only for a charge that was listed as lost or unpaid.

**Fix.** It waits for any charge that a live attempt has cancelled and that is still wanted.

**Test.** `internal/server/ledger/testdata/scenarios/failed_parts.txt`.
