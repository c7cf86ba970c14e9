# C615: a budget keeps too little for a replacement

Status: fixed.

A model tester found it on real nodes. A room of 300 was cancelled for one of 600, and a flight took the difference.

**Cause.** A budget kept only the old amount.

**Fix.** It keeps the larger, as an account does.

**Test.** `budgets.txt` among the ledger's scenarios. `TestEachPlaceCountsOnce` now expects that of both.
