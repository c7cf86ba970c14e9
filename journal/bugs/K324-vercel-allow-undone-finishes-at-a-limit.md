# K324: allow undone finishes at a limit (Vercel)

Status: fixed. Found by a model tester.

A Vercel run with `allowUndone` books a room, and the default `stopWhen` ends it before it pays. The step finishes for good with an empty result.

**Cause.** `finish` in `vercel/run.ts` lets `allowUndone` lift the rule about limits too.

**Script.** `test/finds/clients/vercel_allow_undone_finishes_at_a_limit.py`

**Fix.** Only `requires` lifts that rule.

**Test.** "allowUndone does not finish a run that its limit has ended" in `sdk/typescript/test/slips.test.ts`.
