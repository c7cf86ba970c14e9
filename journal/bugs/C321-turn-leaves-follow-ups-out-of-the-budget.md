# C321: a turn leaves follow-ups out of the budget

Status: open.

A tester (a model) found it in b9761348. On a budget of 500, a turn books 300 and adds 300. It passes, the room is booked, and the addition is OVER_BUDGET. That breaks the promise C122.

**Cause.** `turn_money.go:34` judges a follow-up of a planned sale against no budget.

Test: `test/finds/core/turn_leaves_follow_ups_out_of_the_budget.py`.
