# U502: a pending refund keeps a cancelled room standing

Status: fixed.

A model tester found it. After a restore, a statement has a room's refund as pending and its cancellation as final. `reconcile --apply` puts the cancellation off, with exit 1, and after the release no run can record it. Nothing is listed, and a step is handed the cancelled room. It came with the fix of O505.

**Cause.** `checkOrder` in `internal/tools/reconcile/order.go` waits for a line that may be pending for days, and leaves no trace in the task.

**Test.** `test/finds/operator/pending_refund_keeps_a_cancelled_room_standing.py`.

**Fix.** A pending line holds up no cancellation. That is then recorded with no fee.

**Test.** `TestAPendingRefundKeepsNoCancelledSaleStanding`.
