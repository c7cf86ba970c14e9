# W21: a repeated UNDO_FAILED revives a refunded charge

Status: fixed.

An independent tester (a model) found it. UNDO_FAILED was reported for a kept charge, a person refunded it, and the report came again. The charge became a DUPLICATE.

**Cause.** The first report changed nothing, so it was not remembered.

**Fix.** It is remembered, and so counts once.

**Test.** "An UNDO_FAILED that only repeats a KEPT" in `internal/server/ledger/testdata/scenarios/late.txt`. The tester's script now stops early, since its attempt cancels on an old view. A copy that
begins a new attempt there passes.

**Cost.** Reports have no ids, so a true second failure of the same effect's refund is taken for a copy, as it already was after a first one that moved the claim.
