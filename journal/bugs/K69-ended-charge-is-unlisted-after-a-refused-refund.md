# K69: a charge that ends after a refused refund leaves its trip unpaid and unlisted

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. The bank refused the refund during a dispute, and later reported that the charge had ended.

**Cause.** An effect that ends after CANCEL_REFUSED counted as unwanted. But a step that cancels a charge may mean to pay anew.

**Fix.** Such a charge is UNPAID while its needs stand, unless it was written off.

**Test.** `put_right.txt` in `internal/server/ledger/testdata/scenarios`.
