# C601: a late refund's event counts it twice

Status: fixed.

A model tester found it on real nodes. The bank had 210, and the ledger 130.

**Cause.** An event was not compared with the follow-ups that stand beside their sale.

**Fix.** `partWithID` searches those too.

**Test.** `late_parts.txt` among the ledger's scenarios.
