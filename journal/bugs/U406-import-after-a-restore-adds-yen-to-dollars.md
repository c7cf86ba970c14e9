# U406: after a restore an import still adds yen to a limit in dollars

Status: fixed.

A model tester found it on real nodes. While the ledger was held, 60,000 yen were imported under a limit in yen and another in dollars. They counted at both.

**Cause.** An import asked for the currencies by a statement, and a held or recounting partition sends none. Silence counted as a yes.

**Fix.** It reads each limit's settings, which works during a hold. If a limit is silent, the import is `unavailable`. A limit that is not set has no currency to compare.

**Test.** `TestAnImportDuringAHoldCountsOnlyInItsOwnCurrency` and `TestAnImportHearsOfAnotherCurrencyDuringARecount`.
