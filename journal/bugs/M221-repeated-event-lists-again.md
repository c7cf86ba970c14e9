# M221: a repeated event lists a settled sale again

Status: fixed.

A model tester found it on real nodes. A person had settled a cancelled sale that an outside refund had listed.

**Cause.** The event's id was not remembered.

**Fix.** From level 6 on, a sale keeps hashes of up to 100 such events.

**Test.** `internal/server/ledger/testdata/scenarios/outside_events.txt`.
