# Time served

Deadlines and retention periods count the time in which the task's partition served. Up to 0.7.0 they counted the time that a node had seen pass, which was wrong in both directions.
Two nodes that waited for a third saw time pass, and served nothing. A leader that heard few neighbours served, and saw none. And the record stayed with the machine when the tasks moved.

## The options

| Option | Verdict |
| --- | --- |
| Send the node's record with the catalog, and keep it in the directory | It cures restores and standbys, but not [Z201](bugs/Z201-late-node-outage-counts.md), [Z206](bugs/Z206-lost-site-stops-periods.md), or one partition's outage. |
| Stamp tasks with a counter of served time | Every fact and summary changes its format, old tasks have no such stamp, and counters of two partitions cannot be joined. |
| Let followers count while they hear a leader | It saves idle writes, but to hear a leader is not to serve, and a whole outage still needs a stored record. |
| **Each partition logs a record of its gaps** | Tasks keep their stamps. The record is replicated, rolled back, mended and copied as they are. |

## How it works

The record is a `wire.SeenTime`: a beginning, an end and the gaps between. The leader moves it on by its loop's monotonic clock, and all else becomes a gap: an election, a pause, a step of the clock, a hold, a seal,
and a wait of over 2 s for a commit. It rides on an entry once a second, and at once if the clock has stepped, so no stamp is logged ahead of the step that explains it.

It is logged whole, so that a fold only replaces it. To stay near 2 KB it keeps 128 gaps. Past that the shortest of the older half moves up to its neighbour, which delays only the tasks between the two.

`ReadLog` gives the record with each current page. A new partition that has tasks of several old ones counts the time that all of those served. Keeping a record for each range would be exact, but the ranges multiply with each move.

The first record, at level 6, is made from the leader's own record of the time that it has seen pass. To begin empty would have started every period again at the upgrade. So an outage that 0.7.0 counted stays counted.
The node's record still serves below level 6, and for the age of a recheck, which is about real time.

## What it costs

- A new item in entries, a new key in the store and format 3 of `backup.json`, all from level 6.
- An idle partition writes an entry every 2 s while it lists a deadline or a closed task's period, and otherwise at least once a minute. A change of leader loses the time since.
- A backup from below level 6 has no record, so its periods start again.
- Every election now puts tasks off a little, so the sweep had to stop reading those again ([Z209](bugs/Z209-put-off-tasks-delay-deadlines.md)).

## A wrong guess

I first loaded the record with a read of its own. Two tests bound the reads that a restart makes on the loop, and both refused that. Its key lies next to the hold's, and one scan takes both.
