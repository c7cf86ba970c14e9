# R605: a declined suite keeps its budget

Status: fixed.

A model tester found it on real nodes. After the decline, and even after another step's shorter stay, a flight that fitted was OVER_BUDGET.

**Cause.** The rise that C615's fix keeps outlived the call, and C602's fix kept the old share with the listing.

**Fix.** The rise ends when a call for the place is declined, and the share when any effect takes the place.

**Test.** `budgets.txt` among the ledger's scenarios.
