# K524: a turn overlooks its charge's conflict

Status: fixed.

A model tester found it on real nodes. It changed to a cheaper room and refunded the difference. Its new charge was then CONFLICT.

**Cause.** The dry run saw none of the turn's own refunds and falls.

**Fix.** It compares them.

**Test.** `turn_refunds.txt` among the ledger's scenarios.
