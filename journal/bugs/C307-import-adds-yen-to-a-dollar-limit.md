# C307: an import adds yen to a limit in dollars

Status: fixed.

A model tester found it on real nodes. 60,000 yen counted as cents, and shut the limit.

**Cause.** An import asked no account, and a task does not know a limit's currency.

**Fix.** An import with a currency asks its limits about that alone, and does not count at those that have another.

**Test.** `TestMoneyCountsOnItsOwnDay` in `internal/server/ledger`.
