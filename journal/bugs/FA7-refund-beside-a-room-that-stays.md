# FA7: refund beside a room that stays

Status: fixed.

An independent tester (a model) found it in d979f05. A close refunded the card though the hotel kept the room, and listed nothing.

This is one instance of [a shared cause](causes.md#unlisted-loose-ends), which has the fix.

Test: `TestACloseThatIsLeftWithARefusedCancellationSaysSo` in `test/api/loose_cli_test.go`.
