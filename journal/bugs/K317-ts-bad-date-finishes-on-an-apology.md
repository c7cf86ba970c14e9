# K317: bad date finishes on an apology (TypeScript)

Status: fixed. Found by a model tester.

A TypeScript tool's `intent` calls `nights` with 30 February. The step catches the error, and finishes for good with its apology.

**Cause.** `protectedTool` in `ledger.ts` works out the effect before anything can note a failure.

**Script.** `test/finds/clients/ts_bad_date_finishes_on_an_apology.py`

**Fix.** The failure is noted under that tool, and only its own success makes it good.

**Test.** "only a stay makes a malformed stay good" in `sdk/typescript/test/slips.test.ts`.
