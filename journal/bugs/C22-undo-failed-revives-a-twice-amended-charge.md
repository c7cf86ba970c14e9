# C22: a repeated UNDO_FAILED revives a charge that was amended twice

Status: fixed.

A tester (a model) found it while trying to break the fix of [C6](C6-repeated-undo-failed-revives-an-amended-charge.md). 0.4.0 had it too.

**Cause.** The first report was remembered on a part in between. Every part from the named one on now counts.

**Test.** `late.txt` in `internal/server/ledger/testdata/scenarios`.
