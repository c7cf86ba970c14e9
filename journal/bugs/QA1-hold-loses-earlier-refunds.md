# QA1: a hold loses the refunds of a payment that has gone

Status: fixed.

An independent tester (a model) found it. A room of 300 was paid, and 80 refunded. The payment was cancelled, and a hold and a capture then took 450 for a new room, not 370. The same key could refund again.

**Cause.** Only a claim with needs, or with a base, looked for earlier refunds. A hold usually leaves its needs to its capture. It now looks too, and passes them on if it goes uncaptured.

Test: `carried_refunds.txt` among the ledger's scenarios.
