# XK16: a preloaded module ends the SDK's thread

Status: fixed. Found by a model tester.

A module in `NODE_OPTIONS=--require` also runs in the TypeScript SDK's thread. One that calls `process.chdir` ends that thread, and so every client.

**Cause.** The thread was given none of the program's flags, but a worker reads `NODE_OPTIONS` too.

**Fix.** The thread's `NODE_OPTIONS` has no preloads. Its other options stay, such as the order of DNS results.

**Test.** "a module that the program preloads does not run in the SDK's thread" in `process.test.ts`.
