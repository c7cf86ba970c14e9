# O790: a pending cancellation leaves its room standing

Status: fixed.

A model tester gave the lead, and it was repeated on real nodes. After a restore, a statement has a room's cancellation as pending. `reconcile --apply` recorded nothing, so a later step was handed the room, and nothing was listed.

**Cause.** A held ledger recorded every pending call but a cancellation or a release.

**Fix.** From level 6 it lists the sale as DISPUTED. No step is handed it, a step may cancel it, and a later statement records the cancellation with its fee. A charge that needs it is imported as unfounded.
A pending release is still not recorded. Its hold has moved no money, and the provider decides on any later capture.

**Rejected.** Recording it as cancelled frees the slot and refunds the charge, though the cancellation may fail. Making it CANCELLING has the ledger send a cancellation on a statement's word, and shuts out a line with `replaces`.

**Test.** `TestASaleIsDisputedWhileItsForgottenCancellationIsPending` and `test/finds/operator/pending_cancellation_leaves_its_room_standing.py`.
