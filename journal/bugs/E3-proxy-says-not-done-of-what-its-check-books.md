# E3: the proxy says "Not done" of a call that its check then makes

Status: fixed.

A tester (a model) found it in 0.3.0. The token's read landed, its answer was lost, and the attempt was fenced. The idempotent check booked the room.

The proxy took a call with no answer from the upstream for one that was not made. Once it has asked for the token, it now says "Not done" only if the ledger
has voided the claim, and otherwise "Outcome unknown".

Test: `TestAnOutageDuringATokensReadIsAnsweredAsUnknown` in `test/mcp`.
