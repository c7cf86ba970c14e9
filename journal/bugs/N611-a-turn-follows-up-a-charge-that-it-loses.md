# N611: a turn follows up a charge that it loses

Status: fixed.

A model tester's record check saw one form of it on real nodes, and the generated test showed the others. A turn added to a room and then to its charge, which had `cancel_on_loss`. It passed, and the second call was UNMET.

**Cause.** The dry run foresaw only the loss of a need that was cancelled, and only at a standing sale's first follow-up.

**Fix.** From level 6, `turn_losses.go` also counts a need whose price changes, and sales that the turn opens or has followed up. A new charge finds the slot free.

**Test.** `TestARandomTurnPassesJustIfItsCallsCanBeMade` in `internal/server/ledger`.
