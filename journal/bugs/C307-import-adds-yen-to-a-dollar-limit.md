# C307: an import adds yen to a limit in dollars

Status: open.

A tester (a model) found it in b9761348. A booking of 60,000 yen is imported under a compulsory limit of 500 dollars. It counts as 600 dollars, and every claim is then OVER_BUDGET. That breaks the promises C98, C132.

**Cause.** `asks.go:315` asks no account, and a task's position has no currency.

Test: `test/finds/core/import_adds_yen_to_a_dollar_limit.py`.
