# U402: a turn counts a hold and its capture twice in a charge's price

Status: fixed.

A model tester found it on real nodes, in 07d5debb. A turn holds a room of 300, captures it, and prices a charge from it. On a card of 400 it is OVER_BUDGET, as 600. A booking of 300 and a refund of 50 count as 350 (`--refund`). Release 0.7.0 is right.

**Cause.** `atLikelyPrice` in `ledger/turn_money.go` adds the amount of each follow-up of a sale that the turn itself makes.

**Fix.** A sale counts once, at the total that the turn leaves it with. An effect that exists already is not counted again for the call that meets it.

**Test.** `TestATurnPricesEachSaleOnce` in `internal/server/ledger`, and `test/finds/new-limits/turn_prices_a_hold_and_its_capture_twice.py`.
