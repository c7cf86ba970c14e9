# C315: a Mark skips the rules of money

Status: open.

A tester (a model) found it in b9761348. Before its call, a tool marks a refund of 500 from 300. It goes, its entry is -300, and nothing is listed. So do a capture past its hold (`--capture`) and a sum of two currencies (`--mixed`). That breaks the promises C80, C84, C98.

**Cause.** `mark.go:36` judges a new amount only against budgets and accounts.

Test: `test/finds/core/mark_skips_the_rules_of_money.py`.
