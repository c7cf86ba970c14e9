# Z9: a bare confirmation hides another amount for an amended part

Status: fixed.

A tester (a model) found it in 0.3.0. The report of 350 for a part of 300 was not listed.

"Confirmed" also served for "has been listed already". That has its own flag now.

Test: `late_words.txt` in `internal/server/ledger/testdata/scenarios`.
