# K45: `despite` covers a cancellation that came after its refusal

Status: fixed.

A tester (a model) found it in 5cb80ac. A charge was shown two rooms. The first was then cancelled, and the confirmed charge paid for both.

The token was that of the last need. It is now a digest of all the needs, the cancellations that the call would undo, and the failed calls for its needs.

Tests: "a confirmation is for all that it was shown" and the next of `TestAFailureCountsUntilTheModelHasReadIt` in `test/mcp/unread_test.go`.
