# U503: a reconciled new hold loses an old refund

Status: fixed.

A model tester found it. A trip with a refund is cancelled after the backup, and a new one is paid by a hold and its capture. `reconcile --apply` exits with 0, and lists that payment. The retry of the hold's step cancels it. A charge whose room later got another night is listed alike. The fix of O514 leaves it.

**Cause.** `refundsHonoured` in `internal/server/ledger/guess.go` spares only a charge whose amount is its needs' present price.

**Fix.** In a hold, an imported capture or addition that brings an imported sale to the full price of its needs drops the refunds that the sale carried on. A sale that was paid in full without that part keeps them.

**Test.** `TestImportedPartsThatReachTheFullPriceCarryNoOldRefund`, and `test/finds/operator/reconciled_new_hold_loses_an_old_refund.py`.
