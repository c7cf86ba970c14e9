# VB8: an approved charge with no needs outlives a change of room

Status: fixed.

A model found it among the limits that the journal admitted. An old yes paid after another step had swapped the room.

**Cause.** An approval covered only what the call needs.

**Fix.** In a resumed attempt, such a charge is STALE after any unseen change of a booking.

**Test.** `approved_terms.txt` among the ledger's scenarios.
