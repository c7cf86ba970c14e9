# VB18: a charge is listed late after a failed cancellation

Status: fixed.

A model reviewer found it by reading. UNDO_FAILED made a room a DUPLICATE, and its charges were listed only when they were next looked at.

**Cause.** That move worked no listing out anew.

**Fix.** A charge that has gone is UNPAID at once, until the room is settled. A charge for the room that took its place is never listed for it. Listing that one too was tried first, and the simulator's checker rejected it at seed 20167: all that it needs stands.

**Test.** `back_again.txt` among the ledger's scenarios, and `TestStoredListingsAreThoseThatTheRulesWorkOut`.
