# K129: a reopened step's cancel of a charge that went with its room takes the refund back

Status: fixed.

A tester (a model) found it while trying to break the fix of [K20](K20-second-cancel-takes-a-refund-back.md). 0.5.0 has it too. The new charge was 500 for 450.

**Cause.** The fix asked for the step's order at the cancellation, which a reopening changes.

**Fix.** The step's name is enough.

**Test.** `put_right.txt` in `internal/server/ledger/testdata/scenarios`.
