# K29: an UNDO_FAILED that first comes after an amendment is forgotten

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. Its copy then made a charge that had since been refunded a DUPLICATE.

**Cause.** It was remembered only on the last part, and only if that was kept. See [C6](C6-repeated-undo-failed-revives-an-amended-charge.md).

**Fix.** The part that it names remembers it.

**Test.** `put_right.txt` in `internal/server/ledger/testdata/scenarios`.
