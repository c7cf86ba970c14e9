# O610: a pending charge is made again after a restore

Status: fixed.

A model tester found it. A debit from after the backup was still pending. `reconcile --apply` recorded nothing, and the step's retry charged again.

**Cause.** Only final lines were acted on. Refunds, captures and additions had the same gap.

**Fix.** A held ledger records each of these as pending, unless another line shows that it failed.

**Tests.** `TestAForgottenCallThatIsPendingIsNotMadeAgain` and `test/finds/operator/pending_charge_is_made_again_after_a_restore.py`.
