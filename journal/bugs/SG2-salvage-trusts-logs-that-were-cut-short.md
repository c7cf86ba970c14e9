# SG2: a salvage trusts logs that were cut short

Status: fixed.

A tester (a model) cut every file of three stopped nodes to two thirds, as a failed copy might. `salvage` said that no task lacked anything, and 167 of 489 did.

**Fix.** A log does not count towards a partition's majority if its last frame is bad, frames are missing, or its newest file ends within a block or a page. Every write fills its last page, so a whole file never does.

**The time.** A log whose end was replaced by zeros from the start of a frame has the very bytes of an older copy of the folder. Nothing in the folders can tell either from a node that stopped then.
So `salvage` speaks only for the writes before the time that it prints. That was the time until which the nodes had run, which after such zeros was too late.
It is now no later than any partition's last logged record of its time served. A log has every earlier write before that entry. Folders from before level 6 have no such record, so their partitions' last births count.
A first version also trusted the record in a state, and the test caught that: a partial checkpoint saves it without the busy tasks. Now a state that is ahead of the logs does not count.
The cost: the time can be a minute earlier, and for a quiet cluster of 0.7.0 much earlier, so there is more to reconcile. A partition with neither a record nor a task sets no bound.

Tests: `TestASalvageDoubtsLogsThatWereCutShort` and `TestASalvageIsDatedBeforeTheZeroedEndOfALog`.
