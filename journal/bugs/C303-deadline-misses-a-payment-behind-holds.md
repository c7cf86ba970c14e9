# C303: a deadline cancels a paid trip

Status: open.

A tester (a model) found it in b9761348. A trip has 32 holds and then a charge. A `Finish` that requires a payment is UNMET, and its deadline closes and cancels it. That breaks the promises C102, C113, C115.

**Cause.** `requires.go:96` looks only at the first 32 holders of the intent.

Test: `test/finds/core/deadline_misses_a_payment_behind_holds.py`.
