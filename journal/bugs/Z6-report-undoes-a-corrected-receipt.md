# Z6: a report undoes the correction of a pending effect's receipt

Status: fixed.

A tester (a model) found it in 0.3.0. A cancellation would have been given the wrong receipt.

No flag said that a receipt was a correction, so that of a pending effect passed for the provider's first answer. It has one now. My first version then ignored a second
correction, which `corrections.txt` caught.

Test: `late_words.txt` in `internal/server/ledger/testdata/scenarios`.
