# U609: a refund with no key leaves its cancellation

Status: fixed.

A model tester found it on real nodes. A statement shows a cancellation as a line of 0 and a refund of 300 whose key is `none`. It no longer matched. It came with the fix of O601.

**Cause.** Any text in the column `key` made the refund a call of its own.

**Fix.** There, `none` means that it has no key.

**Test.** `TestARefundWhoseKeyIsNoneIsPartOfItsCancellation` and `test/finds/new-limits/refund_with_no_key_leaves_its_cancellation.py`.
