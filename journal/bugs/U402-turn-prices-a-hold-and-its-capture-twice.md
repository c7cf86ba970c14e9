# U402: a turn counts a hold and its capture twice in a charge's price

Status: open.

A model tester found it on real nodes, in 07d5debb. A turn holds a room of 300, captures it, and prices a charge from it. On a card of 400 it is OVER_BUDGET, as 600. A booking of 300 and a refund of 50 count as 350 (`--refund`). Release 0.7.0 is right.

**Cause.** `atLikelyPrice` in `ledger/turn_money.go` adds the amount of each follow-up of a sale that the turn itself makes.

**Test.** `test/finds/new-limits/turn_prices_a_hold_and_its_capture_twice.py`.
