# C7: a turn counts an amendment with no total as free

Status: fixed.

An independent tester (a model) found it in 0.4.0. The turn passed, its amendment was made, and its booking was then OVER_BUDGET.

**Cause.** The turn planned the amendment at 0, where its grant keeps the base's amount. Both now use `amountHeld`.

**Test.** `turn_changes.txt` in `internal/server/ledger/testdata/scenarios`.
