# MN5: the list of effects misses a failed refund

Status: fixed.

A tester (a model) found it in 0.6.0. It ended with a cancellation that had failed, and missed a correction from 300 to 350.

**Cause.** Only commits and ends were listed.

**Fix.** From level 5 on an effect is listed again when it comes back or gets another amount. Entries have every move of money.

**Test.** `money.txt` in `internal/server/ledger/testdata/scenarios`.
