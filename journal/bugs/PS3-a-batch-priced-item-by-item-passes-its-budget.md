# PS3: a batch that is priced item by item passes its budget

Status: fixed.

A model tester found it. A batch priced and sent a seat at 300, and then another at 800. It spent 1,100 of a budget of 500.

**Cause.** Once any token of the batch had been read, every later price was recorded as that of a call which had left.

**Fix.** An item's price is judged until its own token is read, and that read raises the refusal. At a provider with `needs_token` the item is then declined, so that no check makes it.
A batch that makes one call, and prices its items afterwards, still has them recorded.

Tests: `test_a_batch_that_prices_and_sends_one_item_at_a_time_keeps_to_its_budget` and the next, in `sdk/python/tests/test_amounts.py`.
