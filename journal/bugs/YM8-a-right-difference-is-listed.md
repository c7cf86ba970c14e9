# YM8: a right difference that cannot be compared is listed

Status: fixed.

A model tester found it. It came with the fix of XM2. A change was listed if its rooms had no prices or were in yen, or its `add` was worked out with tax.

**Cause.** Only exact sums fitted.

**Fix.** The changing step's `add` is taken if there is nothing to compare. One that is worked out from its needs is taken if it is half to twice the difference. A fixed amount is taken if it has the tax rate that the sale had.

**Test.** The scenarios in `shared_sales.txt`.
