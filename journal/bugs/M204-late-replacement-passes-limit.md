# M204: a late replacement passes today's limit

Status: fixed.

A model tester found it on real nodes. A room of 1,000 counted wholly on the day on which one of 100 had been cancelled for it.

**Cause.** The whole claim was dated by the reserve's first ask.

**Fix.** Only what was kept counts in the old periods.

**Test.** `TestMoneyCountsOnItsOwnDay` in `internal/server/ledger`.
