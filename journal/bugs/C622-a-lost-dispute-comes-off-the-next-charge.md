# C622: a lost dispute comes off the next charge

Status: fixed.

A model tester found it on real nodes. Another card was granted 0, and the listing ended.

**Cause.** A dispute was carried over like a refund.

**Fix.** The next charge needs `net`.

**Test.** `carried_refunds.txt` among the ledger's scenarios.
