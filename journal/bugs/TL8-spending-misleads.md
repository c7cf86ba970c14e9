# TL8: spending misleads in four ways

Status: fixed. Found by a model tester.

It gave a total without erased tasks, with only a warning. It doubted FOUND sales that it had counted, and did not mark pending money. It told an operator of `*` that nothing was on record, having read one namespace.

**Cause.** The server counted waiting claims by state alone, and left the rest to each client.

**Fix.** `ListSpending` fails as PARTIAL without `allow_partial`. So that this is no refusal of every sum, an erased task counts only if it lived in the period. The last page reads the waiting and pending claims, for `unsettled_calls` and `pending`. The console names the namespace.

**Test.** `TestClaimsAreFoundAndEntriesAddedUpUntilTheirTaskIsErased` and `TestSpendingCountsAFoundSaleAndMarksPendingMoney` in test/api, and `figures.test.js` and `people.test.js` in test/console.
