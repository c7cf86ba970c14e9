# K25: a reopened change of hotel takes a refund back

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. The reopened step repeated its cancels, and its charge was 500 for 450.

**Cause.** See [K20](K20-second-cancel-takes-a-refund-back.md). A reopening changes a step's order, so its repeat passed for another step's cancel.

**Fix.** The repeat is noted as a change by the step as it is now. Other steps that need that slot may be told STALE once more.

**Test.** `wanted.txt` in `internal/server/ledger/testdata/scenarios`.
