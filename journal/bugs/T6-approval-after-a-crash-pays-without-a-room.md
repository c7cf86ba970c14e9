# T6: approval after a crash pays without a room

Status: fixed.

An independent tester (a model) found it in d979f05. An approval with no pause on record was honoured.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `sdk/typescript/test/turns.test.ts`.
