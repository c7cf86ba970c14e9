# C712: a third attempt forgets a decline

Status: fixed.

A model tester found it on real nodes. A Visa was declined for the Savoy, and the second attempt paid the Inn with an Amex. The third was STALE at the Visa, and the fourth made everything again.

**Cause.** The fix of C701 missed that the book prices a call by any priced one in its slot. So the Visa was priced on the Inn, and no longer looked like the declined call.

**Fix.** A call that was declined on the way comes before a later booked one, both in the pricing and in the claim.

**Test.** `declined_totals.txt` among the ledger's scenarios.
