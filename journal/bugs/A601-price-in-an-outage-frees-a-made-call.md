# A601: a price in an outage frees a call that was made

Status: fixed.

A model tester found it. An async tool charged under its own key, and then set `grant.charged` in an outage. The claim was given back, and the retry charged again.

**Cause.** SP2's fix raised from the setter, and sealed the grant.

**Fix.** The setter only stops waiting. The read of the token still awaits the verdict.

**Test.** `test_a_price_in_an_outage_costs_no_call_its_receipt`.
