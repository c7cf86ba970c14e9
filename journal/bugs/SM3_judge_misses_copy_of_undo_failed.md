# SM3: the simulator's judge misses a late copy of UNDO_FAILED

Status: fixed.

At seed 11722 a room's cancellation fails, and a step cancels it again. The inn has ended it meanwhile. Then a copy of the first UNDO_FAILED arrives, and the ledger lists the room as CANCEL_UNPROVEN.

**Cause.** The report has no receipt, so it may say that the second cancellation has failed too. Listing it is what docs/money.md promises. The judge did not know this cause.

**Fix.** The judge accepts the listing if the vendor was asked to cancel again after the failure, and UNDO_FAILED was acknowledged twice.

**Test.** `go run ./cmd/simulate -seed 11722`.
