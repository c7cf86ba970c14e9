# K65: a refund of an unfounded charge is STALE over itself

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. The money had moved, and the step's finish was refused.

**Cause.** The amendment inherits the loss, which then looked newer than the view.

**Fix.** It is not STALE if the view shows an earlier part as unfounded, and lacks no change that could be the cause.

**Test.** `put_right.txt` in `internal/server/ledger/testdata/scenarios`.
