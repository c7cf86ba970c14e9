# W5: a bad receipt sends a declined item

Status: fixed.

An independent tester (a model) found it. A Python batch answered with a receipt that could not be stored, and with `Declined` for another item. The check paid both.

**Cause.** The error of the one receipt stood for the whole call, so the decline was lost.

**Fix.** Each item's answer is encoded on its own. Only the item with the bad receipt is left to its check.

**Test.** `test_a_bad_receipt_in_a_batch_does_not_undo_another_items_decline`.
