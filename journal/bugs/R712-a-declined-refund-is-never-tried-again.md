# R712: a declined refund is never tried again, unlisted

Status: fixed.

A model tester found it on real nodes. A step refunded two returns, and raised at the end because one was declined. Each retry was told of that decline, and nothing was listed.

**Cause.** The fix of C708 took the other refund for a second choice, to which the retry had gone on.

**Fix.** Such a step is listed again, as it was when its retries were DRIFT. The ledger cannot tell it from one with a fallback. Asking again after the other refund makes the call anew.

**Test.** `declined_changes.txt` among the ledger's scenarios.

**The limit.** Each retry is still told of that decline, so the step stalls, and is listed. To refund returns independently, give each its own step, or ask for the declined one again after the others.
