# G204: a late yes pays a closure's rejected call

Status: fixed.

A model tester found it. With `execute: (input) => pay(input)`, a late yes charged after a no.

**Cause.** Only foreseen calls were stored and rejected.

**Fix.** All are.

**Test.** "a closure pays the amount in its arguments on one yes, but not after a no" in `sdk/typescript/test/approvals.test.ts`.
