# C625: an early event counts a late refund twice

Status: fixed.

A model tester found it on real nodes. The bank had 220, and the ledger 140.

**Cause.** The event was recorded as a refund by hand before the token was found.

**Fix.** `dropEchoOf` takes that part out when the late refund shows with its id.

**Test.** `late_parts.txt` among the ledger's scenarios.
