# FB3: provider is served only after a call

Status: fixed.

An independent tester (a model) found it in d979f05. A TypeScript retry stalled, since its provider was not served yet.

Serving began at the first call. It now begins before.

Test: `sdk/typescript/test/tools.test.ts`.
