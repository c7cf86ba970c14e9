# journal/bugs/O522: a forgotten refund that failed matches

Status: fixed.

A model tester found it on real nodes. `reconcile` exited with 0, and nothing showed that the customer was owed money.

**Cause.** A failed line with no call was taken to leave nothing to do.

**Fix.** In a hold, such a line with a step's key is a difference until that call is made anew.

**Test.** O522 in `verdicts.txt`.
