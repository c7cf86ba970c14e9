# TS8: TypeScript finishes a step over a failure that was caught

Status: fixed.

It was read in the guide of 0.6.0, and then run. Work that caught a decline and returned "sorry" had that stored as its step's result, for good.

**Cause.** Only failures that an adapter or `advising` had seen went into the Finish.

**Fix.** All do, unless the step has `allowUndone`. Code that catches `differs`, or a `conflict` of a new booking, was told what stands, and may finish on that.
A tool that runs in an attempt which has ended counts as a failure in its task's live attempts, since a kept agent may be working for one of those.

**Tests.** The first three in `sdk/typescript/test/doubts.test.ts`.
