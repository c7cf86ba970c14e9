# refund_beside_kept_room

Status: fixed.

An independent tester (a model) found it in d979f05. A refund went out though the hotel kept the room.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `sdk/typescript/test/turns.test.ts`.
