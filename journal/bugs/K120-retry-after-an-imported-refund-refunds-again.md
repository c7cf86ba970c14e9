# K120: a retry after an imported refund and its own refunds again

Status: fixed.

A tester (a model) found it while trying to break the fix of [K63](K63-imported-refund-is-made-again.md), which caused it. The identical retry refunded 30 more, or was DRIFT each time.

**Cause.** An import could be repeated only while it was the effect's last part.

**Fix.** It also can by a step that was handed it and then amended it.

**Test.** `unowned.txt` in `internal/server/ledger/testdata/scenarios`.
