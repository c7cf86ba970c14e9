# C321: turn leaves follow ups out of the budget

Status: fixed.

An independent tester (a model) found it in b9761348. A turn booked a room, and its addition was OVER_BUDGET.

**Cause.** A follow-up of a planned sale counted in no budget. **Fix.** Its change of the total counts in the task's budget. Shared accounts were not looked at.

**Test.** `TestATurnPassesJustIfAllItsCallsCanBeMade`.
