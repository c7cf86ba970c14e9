# TE7, TE8: an outside sale is not compared

Status: fixed, before its release.

A model tester found both on real nodes.

- **TE7.** A step of one call had refunded one sale. A delivery for another, with the same key and amount, was handed that receipt. So was a retry whose step had cancelled the first sale.
- **TE8.** One sale under two subjects was imported twice, so 60 and 60 were refunded of 100.

**Fix.** Both places compare the sale. Before an import, the ledger looks for its id among the task's latest 1,000 effects.

**Test.** `plain_effects.txt` among the ledger's scenarios.
