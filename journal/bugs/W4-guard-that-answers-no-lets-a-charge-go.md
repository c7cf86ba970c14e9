# W4: guard that answers no lets a charge go

Status: fixed.

An independent tester (a model) found it in d979f05. A TypeScript guard that returned `false` let its call go.

This is one instance of [a shared cause](causes.md#guessed-input), which has the fix.

Test: `sdk/typescript/test/rules.test.ts`.
