# Z8: a group counts the share of a half-done replacement twice

Status: fixed.

A tester (a model) found it in 0.3.0. A room and a meal that fitted the budget one by one were OVER_BUDGET together.

Only the claim's own slot released a kept share, and not those beside it. They now release as much of it as they claim.

Test: `turn_changes.txt` in `internal/server/ledger/testdata/scenarios`.
