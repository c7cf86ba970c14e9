# SG2: a salvage trusts logs that were cut short

Status: fixed, with a limit.

A tester (a model) cut every file of three stopped nodes to two thirds, as a failed copy might. `salvage` said that no task lacked anything, and 167 of 489 did.

**Fix.** A log does not count towards a partition's majority if its last frame is bad, frames are missing, or its newest file ends within a block or a page. Every write fills its last page, so a whole file never does.

**Limit.** A log whose end was replaced by zeros from the start of a frame has the very bytes of an older copy of the folder. Nothing in the folders can tell either from a node that stopped then.
So `salvage` speaks only for the writes before the time that it prints. That time is not yet taken from the log's last entry, so after such zeros it can be too late.

Test: `TestASalvageDoubtsLogsThatWereCutShort`.
