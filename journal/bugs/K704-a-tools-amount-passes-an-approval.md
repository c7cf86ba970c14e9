# K704: a tool's amount passes an approval

Status: fixed.

A model tester found it on real nodes. After a yes to a flight of 300, a tool gave 900 to `grant.charged` before it read its token, and the call was sent.

**Cause.** Such an amount was judged by budgets and accounts, but not by the approval.

**Fix.** A grant notes that it rests on a yes. A rise before its call is then judged as a claim for that amount would be, and is STALE. A call that was approved with no amount may still name any.

**Test.** `TestAToolCannotRaiseItsAmountPastAYes`.
