# ZA3: a mail that a model drafted counts as failed

Status: fixed. It came with the fix of XK9.

It was a model tester's lead. A protected mail's `call` ran a one-step `generateText`, and then sent. The mail counted as failed, its turn stopped, and the run was `unmet`.

**Cause.** A tool fails if any `stopWhen` ends an agent that it runs, and the default one ends it after one message.

**Fix.** That does not hold for a protected tool whose agent has no protected tools. Its claim says whether it went.

**Test.** "a protected call that has a model work for it is judged by its claim" in `turns.test.ts`.
