# C618: a failed pending move frees an exclusive night

Status: fixed.

A model tester found it on real nodes. The move failed while its stay was being cancelled. Another trip got the night, and the hotel then kept the stay.

**Cause.** As in C612. The reserve also ended with the failure.

**Fix.** `isOwedSlot` keeps both until the slot is given back or the stay has gone.

**Test.** `wider_add.txt` among the ledger's scenarios. `test/finds/core/failed_pending_move_frees_an_exclusive_night.py` has the other trip.
