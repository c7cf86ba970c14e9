# A retention period for a namespace

## The problem

A task shrank only if somebody closed it with a period, and most programs close nothing. So a cluster's disks filled at the rate of its work, for ever.

## Finding idle tasks

| Option | Against it |
| --- | --- |
| List every task under its due time, as closed ones are | A write and a deletion for each save, on every replica, even in clusters with no period. A follower would have to fold the tasks that it keeps as bytes. Tasks from before the period was set need a scan all the same. |
| Scan the keys, and read each task | A seek for each of 600 million tasks, every day. |
| **Walk the history files in the order of time,** and wait where the tasks become too young | Chosen. It stores nothing. |

The walk starts again after a tenth of the period, or a day, to see the tasks that something kept. It waits at least ten times as long as its last start took. Erasure has by then left only those in the old files. A new start also reads all of the partition's keys, for chunks of format 2.

A task is examined on the state's lane, from the store, because that reads its whole history. The command then names the history's length, and does nothing if that has changed. So the loop does no long work, and a kept task costs no entry.

## What must not be guessed

**A span has no unit.** The SDKs write dates as days, but seats 10 to 15 are a span too, and so are minutes. To read minutes as seconds would erase a booking before its day. So a span counts as days only
if it ends between 2000 and 2243. Any other keeps its task until the operator states that kind's unit, and the preview names those kinds.

**A node's copy of the directory can be old,** and a leader that had missed `retention set none` would go on erasing. It acts only within 10 s of a read from the directory's majority.
`TestAPartitionThatCannotHearThatThePeriodHasEndedErasesNothing` holds that.

**Clocks can be wrong.** As for a close, only time that a node has seen pass counts, also towards a span's end.

## The preview

Keys are in the order of a hash, so a partition's first pages are a fair sample. The command reads pages for 10 s, and scales the counts by the share of hashes that it has covered. A small store is counted exactly.

## Tombstones

A tombstone's record has at most 56 bytes in the test of its size, which uses the large fences that follow a restore. The name of the key that closed it is cut to fit 64, and then ends in "…".
The key's id would have been shorter, but a closure does not store it. A tombstone stays in Pebble, so a file whose tasks have all shrunk goes away whole.

## Checks

The simulator's seeds from 19,000,000,000 set a period of up to 2 s in the middle of the work. They have no tours, bills or outings, whose audits read whole tasks.
Wayfarer's `--erase` sets a period only after its final reads, for the same reason. Neither found a bug.
