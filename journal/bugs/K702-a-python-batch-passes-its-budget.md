# K702: a Python batch passes its budget

Status: fixed.

A model tester found it on real nodes. A batch at a lookup provider priced two seats at 200 and 900, read its tokens, and spent 1,100 of 500.

**Cause.** The first read waited only for the verdict on its own item's price, and later reads for none.

**Fix.** It waits for those of all the items.

**Test.** `test_a_batch_at_a_lookup_provider_gets_no_token_if_a_later_price_passes_its_budget`.
