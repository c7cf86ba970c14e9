# A710: a batch within its budget is refused

Status: fixed.

A model tester found it on real nodes. A TypeScript batch claimed two seats at 200 of 500, priced them at 400 and 50, and got no token.

**Cause.** The first price was judged beside the second seat's old one, and since K707 that refusal stands.

**Fix.** The first read sends such prices again.

**Test.** "a batch goes if its prices fit its budget only together" in `doubts.test.ts`.
