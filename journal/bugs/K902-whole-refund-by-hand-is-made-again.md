# K902: a whole refund by hand is made again

Status: open.

A model that read the proof of [C503](C503-refund-by-hand-after-a-failed-cancel.md)'s limit found it, and showed it on real nodes. The cancellation of 300 fails as the refund `re_1`, and support refunds 300 as `re_2`.
The sale is listed, but its next cancel is told to refund 300.

**Cause.** `countRefundByHand` takes any refund of the whole sale for the failed one, even if it knows that one's id.

**Test.** `test/finds/checks/whole_refund_by_hand_is_made_again.py`.
