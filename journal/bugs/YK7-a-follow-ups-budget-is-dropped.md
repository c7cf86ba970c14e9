# YK7: a follow-up's budget is dropped

Status: fixed.

A model tester gave an `add` route a budget of 100, and it sent 5,000 for a sale that had none.

**Cause.** The sale's budget replaced the route's.

**Fix.** The route's own goes to the ledger, which refuses one that is not the sale's.

**Test.** `TestAnAdditionDoesNotPassItsRoutesBudget`.
