# W214: a charge's token cannot cancel it after an add

Status: fixed.

A model tester found it on real nodes. The cancel was CONFLICT, though any token of a payment should do.

**Cause.** A token was followed only through parts that lower a payment.

**Fix.** It is followed through stated additions too. A stale view still stops the cancel.

**Test.** `internal/server/ledger/testdata/scenarios/failed_cancels.txt`.
