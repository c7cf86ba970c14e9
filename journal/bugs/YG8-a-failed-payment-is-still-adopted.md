# YG8: a failed payment is still adopted, and an old amount still sent (also YG14)

Status: fixed.

A model tester got past the fixes of [YK10](YK10-two-fixes-miss-their-neighbours.md) with an `exists` that was a text, a `declined` that also named a status, and an amount inside an object. A cancel was also refused because its id, 3, had the digits of 300.

**Cause.** Any text in `exists` was taken to have read the status, and a record has no HTTP status to match. Amounts were compared by their digits, and only at the top.

**Fix.** Only a path vouches for a field, and `declined` is held to a record by its values. Amounts are compared by value, in either unit and at any depth, and ids are not.

**Test.** `TestARecordThatDoneRulesOutIsNoSuccess` and `TestACancelPassesNoOutdatedAmount`.
