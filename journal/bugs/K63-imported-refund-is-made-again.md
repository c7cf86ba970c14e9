# K63: a refund that was imported with no step is made again

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. The refund's step then ran, and refunded 30 more.

**Cause.** Naming the import as its base accounted for it, and repeats were sought only among a step's own claims.

**Fix.** Until a step has finished on it, an attempt's first equal amendment repeats it, and any other is DRIFT.

**Test.** `unowned.txt` in `internal/server/ledger/testdata/scenarios`.
