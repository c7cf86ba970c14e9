# A701: a batch cannot decline its dear item

Status: fixed.

A model tester found it on real nodes. A Python batch caught OverBudget for one item and declined it. The other item's token then raised the same error, at every retry.

**Cause.** The fix of K702 raised every item's refusal at the first read.

**Fix.** A refusal that an item's own grant has raised stops no other item.

**Test.** `test_a_batch_may_decline_the_item_that_passes_its_budget`.
