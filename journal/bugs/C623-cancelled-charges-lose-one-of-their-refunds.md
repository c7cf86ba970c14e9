# C623: cancelled charges lose one of their refunds

Status: fixed.

A model tester found it on real nodes. Of refunds of 20 and 30, one came off the next step's charge.

**Cause.** The fix of N601 found one charge.

**Fix.** It merges them all.

**Test.** `carried_refunds.txt` among the ledger's scenarios.
