# C610: an early refund by hand is refunded again

Status: open, and given up.

A model tester found it on real nodes. Its event overtakes UNDO_FAILED, and the next cancel is told 300 where 100 is paid. That cancellation is now listed.

**Cause.** Such a refund counts only once its sale is a DUPLICATE. Before that it cannot be told from the cancellation's own, or from one that the cancellation has left out. Counting it was tried three times, caused C620, R601, R602, R606 and R609, and was undone.

**Test.** `test/finds/core/early_refund_by_hand_is_refunded_again.py`.
