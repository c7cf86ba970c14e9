# C605: a failed night hides behind a later one

Status: fixed.

A model tester found it on real nodes. A stay gained night 1 and then night 4. Night 1 failed, and the sale kept it.

**Cause.** `slotLeftBy` forgot a failure at the next change of span.

**Fix.** Each addition moves only the ends that it changed. A failed night between two others stays in the span, and is listed.

**Test.** `wider_add.txt` among the ledger's scenarios.
