# C701: a short retry cancels the room that its step chose

Status: fixed.

A model tester found it on real nodes. A step books the Savoy, is declined its Visa, and takes the Inn. The second attempt fails just after that decline is repeated. The third cancelled the Inn, booked the Savoy, and then the Inn again.

**Cause.** The fix of R611 abandoned the book of any attempt that gave up there, since a call that is priced from its needs could not be compared.

**Fix.** Such a call is now priced on what the declined one needed, so it can be compared, and the book is kept.

**Test.** `second_choices.txt` in `test/conformance/scenarios`, and `declined_totals.txt` among the ledger's scenarios.
