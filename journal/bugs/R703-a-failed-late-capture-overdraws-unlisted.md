# R703: a failed late capture overdraws its sale, unlisted

Status: fixed.

A model tester found it on real nodes. A late capture of 300 was refunded, and then failed. The entries came to −300, and nothing was listed.

**Cause.** The fix of C703 let a refund count on a late capture, whose failure concerned no sale.

**Fix.** The sale is listed as CONTRADICTED if a late part leaves it with less than nothing.

**Test.** `late_parts.txt` among the ledger's scenarios.
