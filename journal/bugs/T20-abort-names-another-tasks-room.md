# T20: abort names another task's room

Status: fixed.

An independent tester (a model) found it in d979f05. In TypeScript, steps that share a signal are told of each other's cancelled rooms.

**Cause.** `cancelled` was written on the error that was thrown, which was the signal's reason.

**Fix.** The caller gets a copy of the same class, with the original as its cause. Copying only a signal's reason would not do: a tool's own error can be shared too, as a constant or through a shared promise.

**Cost.** After a cancellation, `error === original` no longer holds. `instanceof` does.

**Tests.** `sdk/typescript/test/outcomes.test.ts`.
