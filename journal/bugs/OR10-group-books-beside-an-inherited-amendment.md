# OR10: a group books beside an inherited amendment

Status: fixed.

A long run of test/model found it. A retry inherited a room that another step had amended without a change. One member of its group differed from that room, and another was granted a second room.

**Cause.** A group looked for members that leave an effect owed only if the step owed claims of its own. An import with no step was missed in the same way.

Test: `owed.txt` among the ledger's scenarios.
