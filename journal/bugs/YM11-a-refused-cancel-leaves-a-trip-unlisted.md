# YM11: a refused cancel leaves a trip unlisted

Status: fixed.

A model tester found it. It came with the fix of XM4. A declined payment step was refused the rollback of another step's room, which then stood unpaid.

**Cause.** Nothing was listed for that refusal.

**Fix.** The sale is listed until the step finishes or begins again.

**Test.** The scenarios in `shared_sales.txt`.
