# RU2: a late copy of a cancel reaches a charge that was amended since

Status: fixed.

Seed 8177753 of test/model found it. An attempt asked to cancel a charge, was told KEPT, and amended the charge instead. A late copy of the first request then cancelled the amended charge.

**Cause.** Any token of a charge cancels its last part. The request's `seq` was compared with earlier cancels and adoptions of that part, but not with the claim that made it.

Test: `rare.txt` among the ledger's scenarios.
