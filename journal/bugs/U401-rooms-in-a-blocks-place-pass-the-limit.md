# U401: rooms in a block's place pass the card's limit

Status: fixed.

A model tester found it on real nodes, in 07d5debb. A block of 4,000 is cancelled for a replacement, and sixty rooms of 100 are claimed in its place. All are granted on a limit of 4,000, which then shows 6,800. Release 0.7.0 is right.

**Cause.** `takersOf` in `ledger/kept.go` sees only the first 32 holders. Each later one draws on the same rest of the reserve, and asks the account for nothing.

**Fix.** `takersOf` reads every holder of the slot. That also stops a budget from keeping a share that such claims have used up. While a share is kept, a command costs a read of those holders.

**Test.** `TestEveryClaimInAVacatedSlotDrawsOnItsShare` in `internal/server/ledger`, and `test/finds/new-limits/rooms_in_a_blocks_place_pass_the_limit.py`.
