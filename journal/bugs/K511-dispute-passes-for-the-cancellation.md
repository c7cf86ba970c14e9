# K511: a lost dispute passes for the cancellation

Status: fixed.

A model tester found it on real nodes. Stripe had −300, the ledger 0, and nothing was listed.

**Cause.** The first refund of a cancelled sale's whole amount counted as that cancellation's own.

**Fix.** The Stripe providers mark the receipt of a dispute, and the ledger lists the sale for it.

**Test.** `early_events.txt` among the ledger's scenarios.
