# C606: a lapsed hold is handed over

Status: fixed.

A model tester found it on real nodes. A hold lapsed, and its pending capture then failed. A new hold was handed the empty sale.

**Cause.** Only the other order of the two events ended the sale.

**Fix.** `endPart` ends a lapsed hold whose last capture fails.

**Test.** `failed_parts.txt` among the ledger's scenarios.
