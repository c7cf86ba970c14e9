# U602: a pending refund keeps a cancelled room

Status: fixed.

A model tester found it on real nodes. After a restore, a room of 300 has a pending refund of 80, and a cancellation that gives back 300. That was refused, and a step was handed the room. It came with the fix of O601.

**Cause.** With the refund recorded, the cancellation seemed to give back more than was paid.

**Fix.** That of [U601](U601-a-pending-addition-becomes-a-fee.md).

**Test.** `TestACancellationThatMayNotCountOnAPendingPartIsListedWithNoFee` and `test/finds/new-limits/pending_refund_keeps_a_cancelled_room.py`.
