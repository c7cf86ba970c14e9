# M226: a capture that fails during a release leaves the room unpaid

Status: fixed.

A model found it with a generated test of the rules. The step was told STALE once, and then finished with nothing listed.

**Cause.** A release with nothing captured counted as its step's choice to do without the payment.

**Fix.** If the sale has a failed part, it stays wanted, and so is listed as UNPAID or LOST.

**Test.** `internal/server/ledger/testdata/scenarios/failed_parts.txt`, and `TestSalesAgreeWithTheBank`.
