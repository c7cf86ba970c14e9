# K325: observer overlooks accounts

Status: fixed. Found by a model tester.

An observer passes an account's limit, and books one exclusive room for two trips. Every verdict is `granted`.

**Cause.** `verdictOnObserved` in `ledger/observed.go` looks only at the task's own slots and budgets.

**Script.** `test/finds/clients/observer_overlooks_accounts.py`

**Fix.** The import asks its accounts what a claim would have asked. It counts whatever they answer. See [the design](../observe-only.md#one-set-of-rules).

**Test.** `TestAnObservedCallIsJudgedByItsAccounts`.
