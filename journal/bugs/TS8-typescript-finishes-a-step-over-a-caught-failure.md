# TS8: TypeScript finishes a step over a failure that was caught

Status: fixed.

It was read in the guide of 0.6.0, and then run. Work that caught a decline and returned "sorry" had that stored as its step's result, for good.

**Cause.** Only failures that an adapter or `advising` had seen went into the Finish.

**Fix.** All do, unless the step has `allowUndone`. Code that catches `differs`, or a `conflict` of a new booking, was told what stands, and may finish on that.
A tool that runs in an attempt which has ended counts as a failure in its task's live attempts, since a kept agent may be working for one of those.

**What the fix broke.** The crash test found that a retry could never finish if its first choice of a swap failed again, and its second was the swap that it had made before the crash.
The ledger takes no old effect as making good a failed change. Plain code that is handed its own step's effect now says that it keeps it.
A step of over 2,000 calls was refused for the length of its record, which is now shortened. And any later call of a sale passed for a refund that had failed: only the same key does now.

**Tests.** The first five in `sdk/typescript/test/doubts.test.ts`.
