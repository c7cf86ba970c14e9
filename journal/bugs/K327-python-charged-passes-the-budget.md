# K327: charged passes the budget (Python)

Status: open. Found by a model tester.

At a lookup provider, a Python tool has claimed 300 of a budget of 500. It sets `grant.charged` to 900 before it reads its token. The call goes, and nothing is listed. At a fencing provider that is `OverBudget`.

**Cause.** `_charging` in `_grant.py` assumes that such a tool may have called already, and tells the ledger that the token was read.

**Script.** `test/finds/clients/python_charged_passes_the_budget.py`
