# RU7: a retry's turn is refused over a room that it repeats

Status: fixed.

Seed 8293786 of test/model found it. Another step had amended the retry's room with no change. A turn that booked a second room and repeated the first was a needless DRIFT.

**Cause.** Repeats went first only if the step owed a claim of its own.

Test: `rare.txt` among the ledger's scenarios.
