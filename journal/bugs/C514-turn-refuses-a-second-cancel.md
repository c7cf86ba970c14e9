# C514: a turn refuses a second cancel

Status: fixed.

A model tester found it on real nodes. After a failed cancellation it was KEPT, though it went outside a turn.

**Cause.** Dry runs had a rule of their own.

**Fix.** They ask `mayCancelAgain` too.

**Test.** `half_cancels.txt` among the ledger's scenarios.
