# T7: one approval sends half a turn

Status: fixed.

An independent tester (a model) found it in d979f05. A charge was sent while its booking's approval was unanswered.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `sdk/typescript/test/late.test.ts`.
