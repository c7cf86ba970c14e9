# YM4: an add is judged before its amount is known

Status: fixed.

A model tester found it. An `add` of 150 for which the bank took 15 ended the listing. One of no amount that turned out exact did not.

**Cause.** The fit was judged only at the grant.

**Fix.** It is judged again if the amount turns out otherwise.

**Test.** The scenarios in `shared_sales.txt`.
