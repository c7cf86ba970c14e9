# FA26: page is told not done

Status: fixed.

An independent tester (a model) found it in d979f05. A page and the next model were told that a made charge was not done.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `sdk/typescript/test/turns.test.ts`.
