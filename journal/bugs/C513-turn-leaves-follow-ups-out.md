# C513: a turn passes and is made only in part

Status: fixed.

A model tester found it on real nodes. On a card of 500 it booked 300, and its addition of 300 was OVER_BUDGET.

**Cause.** The dry run left out a planned sale's follow-ups at limits, a budget's new currency, a hold's lost need and `cancel_on_loss`.

**Fix.** It judges all four.

**Test.** `TestATurnPassesOnlyIfAllOfItFitsTheCard`, and `turn_foresight.txt` among the ledger's scenarios.
