# R706: a late capture takes a refund off twice

Status: fixed.

A model tester found it on real nodes. The capture that had taken a refund of 20 over turned up late, and the next took it off again.

**Cause.** The fix of R603 searched only a sale's own parts.

**Fix.** It also searches those beside it.

**Test.** `waived_refunds.txt` among the ledger's scenarios.
