# K64: a report's amount makes an import differ from its own call

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. The identical call cancelled the room, and booked it again.

**Cause.** An import was compared only by its actual amount.

**Fix.** The amount that it was imported with counts too.

**Test.** `unowned.txt` in `internal/server/ledger/testdata/scenarios`.
