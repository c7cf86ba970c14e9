# O309: reconcile records refunds in the wrong unit

Status: fixed.

A tester (a model) found it. A statement has whole dollars, and `--decimals` is left out. The charge's line is seen to be 100 times off, yet its refund of 80 is recorded as 80 cents. A run with the flag does not mend that.

**Cause.** `doubtAboutFix` in `internal/tools/reconcile/verdicts.go` doubts the unit only for a confirmation.

**Fix.** A line that is ten times off stops all recording for its sale, and for the whole file if most are.

**Test.** `TestVerdicts`.

Script: `test/finds/operator/reconcile_records_refunds_in_the_wrong_unit.py`.
