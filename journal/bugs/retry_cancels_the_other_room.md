# retry_cancels_the_other_room

Status: fixed.

An independent tester (a model) found it in d979f05. A retry that was not told of its earlier cancel cancelled a second room.

This is one instance of [a shared cause](causes.md#guessed-repeats), which has the fix.

Test: `sdk/typescript/test/rules.test.ts`.
