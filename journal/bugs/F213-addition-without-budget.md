# F213: a key that must use a budget adds without one

Status: fixed.

A model tester found it on real nodes. It added 9,000,000 to an older charge.

**Cause.** Every follow-up passed, since it has its sale's budget, but that sale had none.

**Fix.** The task denies such a key an `add` that may raise a sale with no budget.

**Test.** `TestAKeyThatMustUseABudgetCannotAddWithoutOne` in `test/api`.
