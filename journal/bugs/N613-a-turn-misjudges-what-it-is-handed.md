# N613: a turn misjudges what it is handed

Status: fixed.

A model tester's record check saw one form of it on real nodes, and the generated test showed the others. A turn was handed a room whose refund had failed since its view, and its next call was STALE. Another changed a room, and its repeated charge then differed.

**Cause.** The dry run did not count on what it was handed, or see that its own calls had outdated that.

**Fix.** From level 6, `turn_handed.go` does both. A first try also took a charge with no needs for outdated once any booking changed, which refused good turns.

**Test.** `TestARandomTurnPassesJustIfItsCallsCanBeMade` in `internal/server/ledger`.
