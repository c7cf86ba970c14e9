# K71: a protected retry replaces a charge that was only observed

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. The tool had reported another amount than it asked for.

**Cause.** As [K64](K64-report-makes-an-import-differ.md): the import kept only what was charged.

**Fix.** Its grant keeps `claimed_amount`. Calls that were observed before keep the old record.

**Test.** `unowned.txt` in `internal/server/ledger/testdata/scenarios`.
