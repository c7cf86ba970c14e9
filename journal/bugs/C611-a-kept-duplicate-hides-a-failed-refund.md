# C611: a kept duplicate hides a failed refund

Status: fixed.

A model tester found it on real nodes. A refund failed after its sale had been written off, and nothing was listed.

**Cause.** `endPart` had no case for a DUPLICATE.

**Fix.** The failure ends the write-off.

**Test.** `half_cancels.txt` among the ledger's scenarios.
