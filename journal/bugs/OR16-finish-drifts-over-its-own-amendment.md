# OR16: a retry owes a room that it has amended itself

Status: fixed.

Seed 7064766 of test/model found it. A strict retry was refused over its inherited room, and then amended it. Another step amended that with no change, and the retry's `Finish` was a needless DRIFT.

**Cause.** One link marks both an effect that the attempt is at odds with and a part whose heir it owes. The first was read as the second.

Test: `rare.txt` among the ledger's scenarios.
