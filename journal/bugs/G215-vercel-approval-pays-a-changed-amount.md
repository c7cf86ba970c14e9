# G215: a Vercel approval pays a changed amount

Status: fixed.

A model tester found it. A total plus a fee was paused at 300, and charged 360.

**Cause.** Such a call was paused with no amount.

**Fix.** The SDK prices it at the pause, and the ledger compares the amount at the claim.

**Test.** "a yes to a priced from needs charge pays what was asked" in `sdk/typescript/test/approvals.test.ts`.
