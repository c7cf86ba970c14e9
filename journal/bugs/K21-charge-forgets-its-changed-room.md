# K21: a charge that names its room by token forgets it once it is changed

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. After an added night, a refunded charge was not listed as unpaid, and a close refunded the charge of a room that the hotel kept.

**Cause.** A base that has gone is dropped, and a token left nothing that named what stood in its place.

**Fix.** The charge is given the slot of the amendment or the swap, or of the effect that is being replaced. A replacement in a slot clear of that one is not named, as with an intent.

**Test.** `by_token.txt` in `internal/server/ledger/testdata/scenarios`. `test/model` predicts it.
