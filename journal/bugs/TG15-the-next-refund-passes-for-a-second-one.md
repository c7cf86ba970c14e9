# TG15: the next refund passed for a second one under a key

Status: fixed.

A model tester found it in a TypeScript retry, and all three SDKs had it. One attempt made a refund of 30, was refused one of 80 under the same key, and made another under a new key. The step finished without the 80.

**Cause.** A follow-up whose key is taken may be corrected under another, so any later one counted.

**Fix.** If the attempt itself had used that key, its sale is marked as in [TG6](TG6-a-refund-makes-a-second-charge-good.md). No refund or release then makes the refused call good. `keep` and `allow_undone` do.

**Test.** `theNextRefundMakesNoSecondOneUnderAKeyGood` in client, and its twins in `test_keep.py` and `approvals.test.ts`.
