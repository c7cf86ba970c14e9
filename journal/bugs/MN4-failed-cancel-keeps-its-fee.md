# MN4: a failed cancellation keeps its fee

Status: fixed.

A tester (a model) found it in 0.6.0. 300 was cancelled for a fee of 50, and the refund failed. The budget counted 350.

**Cause.** Nothing ever took a fee back.

**Fix.** The fact that records the failure has the fee as a negative amount, from level 5 on. A fee that comes later is ignored.

**Test.** `money.txt` in `internal/server/ledger/testdata/scenarios`.
