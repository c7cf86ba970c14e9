# LN4: a late copy of a respelled claim is granted

Status: fixed.

`test/promises` found it once in a million events, and 0.8.0 has it too. A retry asked for "ann" where its first attempt had asked for "Ann", was handed that room, and cancelled it. A late copy of its claim was then granted a new room, which nobody would book.

**Cause.** The ledger had noted which claim it answered, but read that note only in a task that had needs, changes or the like.

**Fix.** It reads the note in every task.

Test: the last case of `late_copies.txt` among the ledger's scenarios.
