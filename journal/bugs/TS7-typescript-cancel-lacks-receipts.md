# TS7: a TypeScript cancel lacks receipts, and says "cancelled"

Status: fixed.

A tester (a model) found it in Python. TypeScript did the same: of eleven nights with receipts of 200 KB, four stood after the step was told "cancelled".

**Cause.** The SDK dropped the `receipt_left_out` of [FA12](FA12-cancel-lacks-receipts-with-no-mark.md), so such a part looked like one with no receipt.

**Fix.** A worker reads those receipts from the history before it runs the chore. Anywhere else, reading one throws.

**Test.** "a cancel gets the receipt of every part" in `sdk/typescript/test/doubts.test.ts`.
