# FA29: yen and euros are added

Status: fixed.

An independent tester (a model) found it in d979f05. Totals added the amounts of different budgets.

This is one instance of [a shared cause](causes.md#guessed-input), which has the fix.

Test: `test_amounts_of_two_budgets_are_never_added` in `sdk/python/tests/test_amounts.py`.
