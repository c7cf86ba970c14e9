# KY10: `find` shows a refund with its sale's total, and misses its key

Status: fixed.

A charge of 300 had a refund of 80. `find` and the console listed claims of 300 and 220, and did not say that one was a refund. The download of waiting claims did the same.
And `find re_17` found nothing if a webhook had recorded that refund, since its id is then the key and there may be no receipt.

**Fix.** Each row has its call's purpose, own amount and key. A key's words are searched and indexed as a subject's are, but must come in their order.
Reading a key as a receipt would have missed short ones, such as `re_17` or `return-1`.

Tests: `TestAWebhooksRefundIsFoundByItsIDAndShownWithItsOwnAmount`, `TestARefundIsFoundByItsKey`, and `search.test.js`.
