# A609: a batch in an outage passes its budget

Status: fixed.

A model tester found it. An async batch priced its items in an outage, and the second was over the budget. Both were sent.

**Cause.** Since A601's fix the read of the token awaits a price's verdict, but only the first read of a batch does.

**Fix.** In a batch with a budget or an account, `grant.charged` waits as before.

**Test.** `test_a_batch_that_is_priced_in_an_outage_keeps_to_its_budget`.
