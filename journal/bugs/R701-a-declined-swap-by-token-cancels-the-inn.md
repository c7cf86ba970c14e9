# R701: a declined swap by token cancels the cheaper room

Status: fixed.

A model tester found it on real nodes. A priced charge that named its base was declined, and the step took the Inn. Its retry was STALE there, and the next booked both rooms again.

**Cause.** The fix of C701 compared such a call, but priced it on the room that stands. So it did with the refunds of a `net` one.

**Fix.** Both get the needs and the refunds that the declined call had.

**Test.** `declined_totals.txt` among the ledger's scenarios.
