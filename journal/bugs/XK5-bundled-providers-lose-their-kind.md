# XK5: a bundled provider loses its kind

Status: fixed. Found by a model tester.

`intentledger-serve --set` loads a bundled file whose bank has an `idempotentCheck`. The bank is set without `needs_token`. A tool then refuses a payment of 90,000 before it reads its token, and the check pays it.

**Cause.** The bundle holds a second copy of the package. A check's kind was in a WeakMap of one copy, and `Pending`, `Declined` and their like were known by `instanceof`.

**Fix.** `copies.ts` shares those maps and classes among all copies in a process. An adapter cannot share its turns with another copy's ledger, so it refuses one.

**Tests.** `sdk/typescript/test/serve.test.ts`.
