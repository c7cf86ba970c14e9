# K66: a change of an import lists a dead step

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. Each import of the trip was listed as STEP_DIED, with advice to retry the step `imported`.

**Cause.** The step under which such imports are recorded never finishes, and passed for one that had stopped short.

**Fix.** It is left out.

**Test.** `unowned.txt` in `internal/server/ledger/testdata/scenarios`.
