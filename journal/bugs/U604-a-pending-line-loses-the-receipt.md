# U604: a pending line loses the receipt

Status: fixed.

A model tester found it on real nodes. A pending line had a token and no id. The final line's id was dropped, so the retry got no receipt. It came with the fix of O610.

**Cause.** `reconcile` took every pending claim to have its tool's receipt. A follow-up had its token for an id, so its final line passed for a second call.

**Fix.** The final line gives its receipt to a claim that has none, or only its token.

**Test.** `TestAFinalLineGivesAPendingCallTheReceiptThatItLacks` and `test/finds/new-limits/pending_line_loses_the_receipt.py`.
