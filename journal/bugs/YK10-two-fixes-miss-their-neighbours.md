# YK10: the first fixes of YK2 and YK3 miss their neighbours

Status: fixed.

A model tester read those fixes. An unpaid charge still passed if `done` was a bare `path` or a `text`, and a cancel still went if it passed the amount in cents.

**Cause.** The first fixes compared only an `equals`, and only in the rule's own unit.

**Fix.** A null contradicts a `path`, and a payment's record must show what `done` asks for. Amounts are compared by their significant digits.

**Test.** `TestARecordThatDoneRulesOutIsNoSuccess` and `TestACancelPassesNoOutdatedAmount`.
