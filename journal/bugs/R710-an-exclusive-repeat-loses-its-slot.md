# R710: an exclusive repeat loses its slot

Status: fixed.

A model tester found it on real nodes. A slot that an exclusive repeat had taken was lost if an older move of the stay failed, or an older addition turned up. A repeated exclusive `add` took none.

**Cause.** The fix of K609 gave the slot only to the sale's last part, and skipped follow-ups.

**Fix.** Any part that becomes its sale's last takes the slot from the part before it.

**Test.** `TestEachLastPartOfASaleHoldsItsExclusiveSlot`.
