# K325: observer overlooks accounts

Status: open. Found by a model tester.

An observer passes an account's limit, and books one exclusive room for two trips. Every verdict is `granted`.

**Cause.** `verdictOnObserved` in `ledger/observed.go` looks only at the task's own slots and budgets.

**Script.** `test/finds/clients/observer_overlooks_accounts.py`
