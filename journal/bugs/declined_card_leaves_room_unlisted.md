# declined_card_leaves_room_unlisted: an unpaid room is not listed after a decline

Status: fixed.

A tester (a model) found it in 0.6.0. A step that required a payment booked a room. Its card was declined on each try, and the queue gave up.

**Cause.** The ledger heard of `requires` only at Finish, and a release is no death.

**Fix.** `Begin` carries `requires`. A release with those unmet lists the step's work, until a retry begins or any step meets them.

Test: `stopped.txt` among the ledger's scenarios.
