# K43: a call that awaits a confirmation is no failure

Status: fixed.

A tester (a model) found it in 5cb80ac. A late retry's flight was refused as cancelled by someone else, and its fare was charged.

The proxy noted no failure for any refusal that asked for `despite`. It now notes them all, as it does the withheld calls of [K41](K41-withheld-call-wipes-the-failures.md).
That also closes a like hole: a flight that was refused after a declined room no longer lets its fare go once the room is booked.

Two confirmations could also ask for each other for ever. So confirming a call's needs now also forgets the failures that put them in doubt.

Tests: "so is one that awaits a confirmation", "and one that was refused after another" and "two confirmations do not ask for each other" of `TestAFailureCountsUntilTheModelHasReadIt` in `test/mcp/unread_test.go`.
