# TB4: a finished step of one call answers another sale's refund, or a charge with its hold

Status: fixed.

A model tester found both on real nodes. A step had refunded 20 of Ann's charge. It came again with the refund of Bob's under the same key, and was handed Ann's receipt.
Another had held 300. It came again as a charge with `keep`, and was handed the hold's receipt, with nothing paid.

**Cause.** The comparison left out the sale that a follow-up names, and kept anything in the slot.

**Fix.** Each is DIFFERS.

**Test.** `finished_call.txt` among the ledger's scenarios.
