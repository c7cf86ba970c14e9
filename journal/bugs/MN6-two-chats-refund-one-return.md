# MN6: two chats refund one return

Status: fixed.

A tester (a model) found it in 0.6.0. Two steps each refunded 80 of 300 for the same return.

**Cause.** An amendment had no name, so only its own step's retry could repeat it.

**Fix.** A follow-up has a key. With none, another step's equal refund is refused with that advice, if its request names more than the amount.

**Test.** `money.txt` in `internal/server/ledger/testdata/scenarios`. Also `guesses.txt`.
