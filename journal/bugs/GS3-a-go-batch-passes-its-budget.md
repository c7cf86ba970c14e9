# GS3: a Go batch that prices one item at a time passes its budget

Status: fixed.

A batch priced and sent one night, and then priced the next at 900 against a budget of 600. Reading one token counted as sending all, so the 900 was recorded unjudged.

**Fix.** A price is judged until that item's own token has been handed out. If it does not fit, `ReadToken` fails, the item is declined, and the others go on.

**Test.** `aBatchThatIsPricedItemByItemKeepsToItsBudget` in client.
