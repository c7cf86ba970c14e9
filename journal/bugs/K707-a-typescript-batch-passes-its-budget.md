# K707: a TypeScript batch passes its budget

Status: fixed.

A model tester found it on real nodes. A batch priced two seats at 900 and 200, read its tokens, and spent 1,100 of 500.

**Cause.** The grants of a call kept only the failure of their last amount.

**Fix.** They keep one for each item, and any of those stops the read.

**Test.** "a batch gets no token if the price of any item passes its budget" in `doubts.test.ts`.
