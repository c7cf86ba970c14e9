# R710: an exclusive repeat loses its slot

Status: open. It came too late for a fix to be tried.

A model tester found it on real nodes. A slot that an exclusive repeat has taken is lost if an older move of the stay fails, or an older addition turns up. A repeated exclusive `add` takes none.

**Cause.** The fix of K609 gives the slot only to the sale's last part, and skips follow-ups.

**Left to try.** Have each part that becomes the last inherit the slot from its sale.

**Test.** `test/finds/new-rules/exclusive_repeat_loses_its_slot.py`.
