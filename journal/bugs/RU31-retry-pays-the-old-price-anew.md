# RU31: a retry pays the old price anew, and ends the listing

Status: fixed.

It was found while mending [RU28](RU28-retry-drifts-over-a-handed-charge.md). A step charged a fixed 300 for its room, added a night of 100, and died. Its retry's `pay(300)` replaced that charge, since it was unfounded.
The new charge of 300 counted as being for the room of 400, so nothing was listed. With `cancel_on_loss` the slot was empty, and the result was the same.

**Cause.** Only a charge that was priced from its needs was taken for a repeat once the step had changed those needs.

**Fix.** The very same call is a repeat too, until the retry has come to the change. If the charge has been cancelled with its need there is none to hand over, so the call is DRIFT and the room stays UNPAID.

From level 6 the [call book](../call-book.md) hands over the cancelled charge too, so that retry goes on as its first attempt did.

Tests: RU31 in `retrace.txt` and `replay.txt`, among the ledger's scenarios.
