# K525: a turn prices a swap without its refund

Status: fixed.

A model tester found it on real nodes. A charge of 410 was judged as 450, and told that 0 does not fit.

**Cause.** A need that the turn books is taken off its call, and a charge with no needs carries no refunds.

**Fix.** Such a charge counts as having needs. The refusal names the price that was judged.

**Test.** `turn_refunds.txt` among the ledger's scenarios.
