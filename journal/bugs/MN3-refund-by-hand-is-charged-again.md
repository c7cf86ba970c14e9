# MN3: a refund by hand is charged again

Status: fixed.

A tester (a model) found it in 0.6.0. Support refunded 80 of 300, and a webhook reported 220. The next room of 350 was charged in full.

**Cause.** A lower amount was taken for a correction, and only an operator's import could record a refund.

**Fix.** A report with terms records a refund by the provider's id. A plain report of a lower amount for a charge with needs is listed.

**Test.** `money.txt` in `internal/server/ledger/testdata/scenarios`. Also `guesses.txt`.
