# M231: a hold's lapse has a refund made twice

Status: fixed.

`TestSalesAgreeWithTheBank` found it at seed 3057766. A capture failed after a refund, and the hold lapsed. The key of that refund was granted again.

**Cause.** The sale was ended whole, which marks its last part as failed.

**Fix.** A hold that has given money back only lapses.

**Test.** `split_halves.txt` among the ledger's scenarios.
