# TY8: four unsafe defaults in TypeScript

Status: fixed.

A check that returned a changed receipt without `Pending` made a pending debit final. An attempt that hung kept its lease for ever. A lookup provider's call that threw an error of unknown wording, with its token unread, was freed by the next miss. A repeated cancel had no key but its failed forerunner's.

**Fix.** A pending effect needs `Confirmed`, or `pending: false`. The default deadline is an hour. An error's wording is no longer read: a provider states `needsToken`, or the claim waits for a person. A claim has a `cancelKey`.

**Test.** "a bare receipt" and "a cancel's key" in `sdk/typescript/test/trips.test.ts`, "an attempt that hangs" in `attempts.test.ts`, and "at a provider that may not need the token" in `doubts.test.ts`.
