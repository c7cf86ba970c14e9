# K126: a corrected receipt passes for the acceptance of a charge

Status: fixed.

A tester (a model) found it while trying to break the fix of [K61](K61-idle-payment-takes-a-refund-back.md), which caused it. After a `rebase`, a payment of 600 was handed the charge of 400.

**Cause.** Any later finding by a person counted.

**Fix.** Only KEPT does.

**Test.** `put_right.txt` in `internal/server/ledger/testdata/scenarios`.
