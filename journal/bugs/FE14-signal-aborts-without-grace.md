# FE14: signal aborts without grace

Status: fixed.

An independent tester (a model) found it in d979f05. TypeScript aborted a call at the deadline, and left it in doubt.

The grant's signal lacked the two seconds of grace. It has them now.

Test: `sdk/typescript/test/attempts.test.ts`.
