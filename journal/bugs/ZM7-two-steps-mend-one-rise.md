# ZM7: two steps pay for one rise, unlisted

Status: fixed.

A model tester raised a paid room from 300 to 450. Two steps that overlapped added 150 and 165, and nothing was listed. 0.9.0 refused the second, so an earlier fix of this release bred it.

**Cause.** Another step's mend was noticed only if it had the very same amount.

**Fix.** After a changed booking, half to twice the other's amount is listed. [Who has paid](../who-has-paid.md#what-a-tester-found) has the rule.

**Test.** `test/finds/shared-sales/two_steps_mend_one_rise.py`.
