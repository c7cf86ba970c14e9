# failed_change_becomes_result

Status: fixed.

An independent tester (a model) found it in d979f05. In TypeScript, an apology for a refused change became the step's result.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `sdk/typescript/test/turns.test.ts`.
