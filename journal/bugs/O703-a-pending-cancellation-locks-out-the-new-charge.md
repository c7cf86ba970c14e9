# O703: a pending cancellation locks out the new charge

Status: fixed.

A model tester found it on real nodes. A charge was being replaced at the backup, and its cancellation is still pending. The new charge's line was refused, nothing was listed, and the retry charged again.

**Cause.** The fixes of O506 and O607 disputed no holder that is CANCELLING.

**Fix.** From level 6 that is disputed too. Its slot stays shut until the new charge is imported, or a person settles the old one.

**Test.** `TestAForgottenChargeDisputesOneThatIsBeingCancelled` and `test/finds/operator/pending_cancellation_locks_out_the_new_charge.py`.
