# Z3: a Mark after a bare confirmation is acknowledged and dropped

Status: fixed.

A tester (a model) found it in 0.3.0. 450 was marked, 300 stayed on record, and the budget was overspent.

`Mark` asked whether the claim was confirmed, and not whether the report had given an amount. It now asks the latter.

Test: `late_words.txt` in `internal/server/ledger/testdata/scenarios`.
