# C314: a claim that waits past midnight counts yesterday

Status: fixed.

A model tester found it on real nodes. 2,000 was granted on one day, on a daily limit of 1,000.

**Cause.** A claim kept the time of its first ask.

**Fix.** It has the time of its grant, and asks again if that is in another quarter of an hour.

**Test.** `TestMoneyCountsOnItsOwnDay` in `internal/server/ledger`.
