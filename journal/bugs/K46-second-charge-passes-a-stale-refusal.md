# K46: after one charge is refused as stale, the turn's next pays the old price

Status: fixed.

A tester (a model) found it in 5cb80ac. A deposit was refused because its room had changed. The balance, sent next by the host, was charged at the old price.

A STALE refusal moved the session's view and marked the change as seen at once. The change now counts as unread until the model tries that call again or cites a token.
Until then, any other call that needs the changed effect is shown it and wants `despite`.

Test: "a stale refusal stops the turn's other charges" of `TestAFailureCountsUntilTheModelHasReadIt` in `test/mcp/unread_test.go`.
