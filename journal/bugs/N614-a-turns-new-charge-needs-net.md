# N614: a turn's new charge needs net

Status: fixed.

A model tester's record check saw one form of it on real nodes, and the generated test showed the others. A turn refunded or cancelled a charge, and its new charge was CONFLICT for want of `net`.

**Cause.** The dry run saw this only if the turn held both the refund and the fall in price. It also left the turn's refunds in the new charge's balance.

**Fix.** From level 6, `turn_refunds.go` lets either come before the turn, follows a charge that the turn cancels, and takes planned refunds off.

**Test.** `TestARandomTurnPassesJustIfItsCallsCanBeMade` in `internal/server/ledger`.
