# K327: charged passes the budget (Python)

Status: fixed. Found by a model tester.

At a lookup provider, a Python tool has claimed 300 of a budget of 500. It sets `grant.charged` to 900 before it reads its token. The call goes, and nothing is listed. At a fencing provider that is `OverBudget`.

**Cause.** `_charging` in `_grant.py` assumes that such a tool may have called already, and tells the ledger that the token was read.

**Script.** `test/finds/clients/python_charged_passes_the_budget.py`

**Fix.** The amount is judged while the token is unread. If it does not fit, it is recorded all the same, and the first read of the token raises OverBudget. In a coroutine that read waits for the verdict as [SP2](open/SP2-token-holds-up-the-event-loop.md) describes.

**Test.** `test_a_price_over_the_budget_keeps_the_token_back_at_a_lookup_provider` in `sdk/python/tests/test_slips.py`.
