# K70: a pending refund that fails after its charge was replaced is not listed

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. The traveller had paid 650, and the ledger said 620.

**Cause.** ENDED for a cancelled effect was only remembered, since it is usually word of the cancellation.

**Fix.** A refund that was committed as pending, and never reported as confirmed, is listed as CANCEL_UNPROVEN.

**Test.** `put_right.txt` in `internal/server/ledger/testdata/scenarios`.
