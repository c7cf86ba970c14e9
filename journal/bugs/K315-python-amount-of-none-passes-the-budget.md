# K315: amount of none passes the budget (Python)

Status: fixed. Found by a model tester.

A Python tool has `amount=lambda price: price`, and the price is `None`. A room of 900 passes a budget of 100, its charge is 0, and nothing is listed.

**Cause.** `_with_terms` in `_options.py` takes a function's `None` for 0. TypeScript's `priceOf` is written to refuse it.

**Script.** `test/finds/clients/python_amount_of_none_passes_the_budget.py`

**Fix.** An `amount` function that gives None is Invalid.

**Test.** `test_an_amount_of_none_is_not_0` in `sdk/python/tests/test_slips.py`.
