# U601: a pending addition becomes a fee

Status: fixed.

A model tester found it on real nodes. After a restore, a room of 300 has a pending addition of 80, and a cancellation that gives back 300. `reconcile --apply` recorded a fee of 80, which stayed when the addition failed. It came with the fixes of O601 and O610.

**Cause.** The fee was worked out from a total that counted the pending part.

**Fix.** A cancellation that may have left out a pending part is recorded with no fee, and listed as CANCEL_UNPROVEN. From level 6, a manual CANCELLED with `covers_amendments` false does that. A later line that shows the part as failed or cancelled ends it.

Leaving `covers_amendments` out did not work, since the ledger takes a manual finding as proof.

**Test.** `TestACancellationThatMayNotCountOnAPendingPartIsListedWithNoFee` and `test/finds/new-limits/pending_addition_becomes_a_fee.py`.
