# MN10: the totals of several pages are added

Status: fixed.

A tester (a model) found it in 0.6.0. An old SDK added up `totals` from each page of `GetStanding`, though a page leaves out a kind that it cannot add.

**Cause.** A partial sum looked like a whole one.

**Fix.** `totals` is filled only if the page is the whole list. The SDKs of 0.6.0 read `totals_by_budget`.

**Test.** `TestOnlyAWholeListHasTotalsByKind`.
