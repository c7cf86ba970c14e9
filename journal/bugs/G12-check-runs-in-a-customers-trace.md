# G12: check runs in a customer's trace

Status: fixed.

An independent tester (a model) found it in d979f05. In TypeScript, checks run in the trace of the first customer's call, with its baggage.

**Cause.** A worker that a call starts inherited that call's async context.

**Fix.** Workers start in the context in which the SDK was loaded.

**Cost.** A check no longer sees the `AsyncLocalStorage` values of the code that called `serve`.

**Tests.** `tracing.test.ts`.
