# N612: a retry's follow-up drifts halfway

Status: fixed.

The generated test found it. A retry that owed a room asked for a charge and an addition to it. The turn passed, and the addition was DRIFT.

**Cause.** A follow-up of a planned sale skipped the rules on owed bookings and on successions. A charge's price was compared with its needs without those that the turn books.

**Fix.** From level 6, the dry run applies both rules, with the total and the needs that the call will have.

**Test.** `TestARandomTurnPassesJustIfItsCallsCanBeMade` in `internal/server/ledger`.
