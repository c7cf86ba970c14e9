# C616: a turn refunds and loses its need

Status: fixed.

A model tester found it on real nodes. The turn passed, its refund went, and its repeated charge was UNMET.

**Cause.** Only a new charge was judged without the token that the turn takes away.

**Fix.** A repeated or replacing one is too.

**Test.** `turn_foresight.txt` among the ledger's scenarios.
