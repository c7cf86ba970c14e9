# O315: reconcile cannot cancel a refunded sale in doubt

Status: fixed.

A tester (a model) found it. A charge is in doubt at the backup, and is then partly refunded and cancelled. If its line has the status `cancelled`, every run refuses all three lines, with exit 1.

**Cause.** `judgePair` in `internal/tools/reconcile/verdicts.go` gives that line no confirmation. In `cancel.go` the refund waits for one, and the cancellation for the refund.

**Fix.** Such a line confirms its call, and cancels it after the other fixes.

**Test.** `TestASaleInDoubtIsConfirmedRefundedAndCancelled`.

Script: `test/finds/operator/reconcile_cannot_cancel_a_refunded_sale_in_doubt.py`.
