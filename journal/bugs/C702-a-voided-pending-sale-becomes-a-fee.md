# C702: a voided pending sale becomes a fee

Status: fixed.

A model tester found it on real nodes. After a restore, a statement has a room of 300 as pending, and a cancellation that gives back 0. `reconcile --apply` recorded a fee of 300, which stayed when the room's line failed. The fix of U603 brought it to a sale that the ledger lacks.

**Cause.** The fee was worked out from the amount of a sale that was not final. The fix of U601 doubted only pending follow-ups.

**Fix.** Such a cancellation is recorded with no fee and listed as CANCEL_UNPROVEN, unless it gives back the whole amount. From level 6, a manual CANCELLED with `covers_amendments` false lists a sale of one part too.
A sale that has had a refund was paid, so its pending line's amount is still believed (U603).

**Test.** `TestAPendingSaleGivesItsCancellationNoFee` and `test/finds/core/voided_pending_sale_becomes_a_fee.py`.
