# T18: bare object kills a worker

Status: open.

An independent tester (a model) found it in d979f05. A TypeScript check that throws an object with no prototype ends the process.

The cause, as the tester read it there: `String(error)` throws in the handler. No fix has been tried yet.

Test: `test/known/run.py T18`.
