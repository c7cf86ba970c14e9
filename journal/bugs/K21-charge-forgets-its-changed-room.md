# K21: a charge that names its room by token forgets it once it is changed

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. After an added night, a refunded charge was not listed as unpaid, and a close refunded the charge of a room that the hotel kept.

**Cause.** A base that has gone is dropped, and a token left nothing that named what stood in its place.

**Fix.** The charge is given the slot of the amendment. Following a swap or a replacement too was undone: see [K122](K122-paid-swap-is-listed-as-unpaid.md) and [K130](K130-charge-is-lost-from-sight-after-its-room.md).

**Test.** `by_token.txt` in `internal/server/ledger/testdata/scenarios`. `test/model` predicts it.
