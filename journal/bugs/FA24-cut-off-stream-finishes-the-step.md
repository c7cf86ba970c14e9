# FA24: cut-off stream finishes the step

Status: fixed.

An independent tester (a model) found it in d979f05. A stream that ended abnormally finished the step, unpaid.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `sdk/typescript/test/turns.test.ts`.
