# XA4: a key that must use a budget refunds any sum without one

Status: fixed.

A model tester had such a key bring an `outside_sale` of 1,000,000.00 with its refund, which was granted.

**Cause.** A follow-up needs no budget since it has its sale's, but a sale that is brought along has none.

**Fix.** Such a key is refused `outside_sale`. Letting it name a budget would bound nothing: an import is counted, and never refused.

**Test.** `TestAKeyThatMustUseABudgetBringsNoOutsideSale`.
