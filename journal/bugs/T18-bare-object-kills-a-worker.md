# T18: bare object kills a worker

Status: fixed.

An independent tester (a model) found it in d979f05. A TypeScript check that throws an object with no prototype ends the process.

**Cause.** `String(error)` threw in the handler of the failure.

**Fix.** `messageOf`, which every report of an error uses, cannot throw.

**Tests.** `process.test.ts`.
