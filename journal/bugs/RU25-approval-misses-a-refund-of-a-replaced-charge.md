# RU25: an approval misses a refund of a charge that was then replaced

Status: fixed.

An independent tester (a model) found it. "Refund 80?" waited while support refunded 80 and the charge was replaced. The yes refunded 80 more.

**Cause.** The fix of RU12 looked only at the sale that stands. It now looks wherever a key is looked for.

Test: `carried_refunds.txt` among the ledger's scenarios.
