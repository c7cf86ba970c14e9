# Histories in files, by partition and time

## The problem

A firm that makes 200 million effects a day has 6 billion after a month. A trial of 0.6.0 stored 20 million tasks on three nodes of two cores and 1 GiB, which is under three hours of that.
Serving held up: the peak stayed near 56,000 effects/s. Upkeep under 6,000 effects/s did not.

| | 0.6.0 | Cause |
| --- | --- | --- |
| Erasing 300,000 tasks | Unfinished after 383 s, with 14.7 GB written for 1.3 GB of tables | It compacted two tables at a time. Every new flush spans all keys, so each step widened to a whole level. |
| Pebble's heap, by a scale model | 60 MB at 150 GB, and about 2 GB at 1 TB by extrapolation | Each flush made a blob file with keys from everywhere, so each table referred to a quarter of all blob files. |
| Rebuilding a node | 41 MB/s, and an election started a partition again | Every record went through the receiver's memtable, one page at a time. |
| A full backup | 5.4 MB/s | Fixed rests. See [backup.md](backup.md#by-time). |
| The filter of names | Given up at about 100 million tasks | Its bound was the memory for idle tasks, whatever `--memory` was. |

The first two have one root: blob files mix all partitions, and tables mix all ages.

## Options

| Option | Result |
| --- | --- |
| Keep the blob files, and erase in one pass | Built. It is what format 2 now does, and the round ends. But ten tombstones still cost a pass over the tables, and the references still grow with the square. |
| Have Pebble merge its blob files | [log.md](log.md) tried a finite depth of references. The whole store was rewritten at once, and writes stalled. |
| A Pebble store for each partition | Not built. 300 memtables do not fit in 1 GiB, and ages are still mixed. |
| **Append-only files for each partition, with pointers in Pebble** | Chosen. [old-store.md](old-store.md) had measured a prototype for speed alone, and dropped it. |

`BenchmarkScaleModel` makes files 512 times smaller, so that a small store has as many of them as a large one. Each cell is one run, on a busy machine.

| Stands for | Heap, MB: format 2 | Format 3 | Written to erase ten tasks, MB: format 2 | Format 3 | Seconds to open, format 3 | CPU µs a task, format 3 |
| --- | --: | --: | --: | --: | --: | --: |
| 32 GB | 6.8 | 3.4 | 21 | 1.4 | 0.1 | 28 |
| 64 GB | 10.6 | 4.4 | 54 | 1.6 | 0.1 | 39 |
| 128 GB | | 5.1 | | 1.7 | 0.8 | 24 |
| 256 GB | | 8.3 | | 1.8 | 0.3 | 30 |
| 512 GB | | 14.3 | | 2.2 | 0.5 | 30 |
| 1 TB | | 22.7 | | 3.2 | 1.8 | 30 |

I stopped format 2 after 100 s. The model overstates the cost of a task, since it syncs 512 times as often. Erasing its oldest thirtieth wrote 1 MB at 32 GB, and 1,620 MB at 1 TB,
which is more than in proportion. I blamed the flush after every eight files. With far fewer flushes it wrote 98 MB at 256 GB and 1,104 MB at 1 TB, so most of it is still **not traced**.
In that second run the heap and the time to open grew as before, and a task's CPU rose from 25 to 50 µs.

## The parts

**It is a layer below the state.** Marks, holes and mending did not change, and a value comes back from `Get` as before.

**No record moves at the upgrade.** A value under a chunk's key is a pointer if it begins with a byte that no fact does. So format 3 is one marker file, and a crash or a full disk has nothing to tear.
A copy of every record, as format 2 needed, would have taken hours at 1 TB. The price is that the code for blob files stays.

**How to erase inside a file:**

| Option | Against it |
| --- | --- |
| Zero the record in place | It frees no space, and a power cut between the file and its parity spoils both. |
| Copy the live records, and write their pointers again | It costs as much as storing each of them anew, compactions included. |
| **A new edition with an index,** so that no pointer changes | A read of such a file is two system calls in place of one. |

**How to know what is dead.** I first planned a list of dead offsets for each file. But a table that is lost to damage takes its pointers with it, and their records would never be listed, or erased.
So a rewrite asks Pebble about each record, and a file only has a count that says whether to look. An open snapshot counts as a reader, so it keeps what it shows and holds up nothing else.
A chunk that was written twice would still escape. The simulator's disk panics if that ever happens.

**When to sync.** Pebble has no log of its own here, so a pointer becomes durable at a flush. The flush first syncs every growing file and its parity. To seal the files at each flush would have been simpler,
but with 300 partitions they would be 270 KB each, and their parities half as much again. Pointers fill a memtable slowly, so 64 MiB of new records also start a flush.

**A snapshot copies the keys, and then the files as they are.** In the order of keys it would cost a seek for each task, and the copy would mix all ages in each file.
The pull goes on from the same sender after an election, once the new leader has said that its log continues the snapshot. If the sender dies, that one partition starts again, since another replica's files differ.

**The filter of names** now ends in a layer that takes all of its memory and any number of names. By its test it mistakes under 22% of new names for old with 4 bits for each.

## What went wrong

- A cursor at the end of a file stayed in that file. If an erasure then rewrote it, the new edition was sent too, and the first stayed on the receiver's disk with its payloads. The random test of copies found it.
- `Flush` returns at once if nothing was committed since the last call began. With a second caller beside the lane, that would have passed for durable too early. I found it by reading.
- A hand-over to a node that is cut off [stopped its partition](bugs/SG1-a-hand-over-to-a-node-that-is-cut-off.md). The fault was old, and my change of timing brought it out.

## Measured

Three nodes of two cores and 1 GiB held 20 million tasks, in 8.3 GB each, and took 6,000 effects/s. The machine was a quiet 32-core one, with one disk for all three and the backup, and room in memory for their files.
The nodes had eight cores while they were filled. Each figure is **one run** of `bench/old-store/run.sh`. Those of 0.6.0 are from the trial above, on another machine. [pacing.md](pacing.md#measured) has repeated runs at a third of the size.

**The method is easier than that of the first run,** which gave 75 MB/s for a backup (p99 65 ms), 91 MB/s for a rebuild, and no end of the erasure in 400 s. It is easier than 0.6.0's trial too.
The backup now has four cores of its own, where it shared the load's two. Erasure is timed for one round, on nodes that have had 25 s to warm up. And in "all at once", retention has a head start of 40 s, which is not timed.

| | 0.6.0 | Goal | Format 3 | New work's p99, ms |
| --- | --- | --- | --- | --: |
| Calm, three times | | | | 12 to 16 |
| A full backup of 5.9 GB | 5.4 MB/s | 60 MB/s | 123 MB/s | 17 |
| A million tasks fall due at once | 300,000 stopped new work for 46 s | None shed | None shed; 144 s | **31** |
| Erasing them | Unfinished after 383 s | Writes at most twice what it keeps | 45 s, most of it the log's grace. A node wrote 1.1 GB, about half for new work, and kept 8.7 GB. | 16 |
| An incremental backup after five minutes, with those tombstones | As slow as a full one | In proportion | 562 MB in 17 s, against 48 s for all | 11 |
| A rebuild of 9.2 GB | 41 MB/s | 150 MB/s | 208 MB/s | 19 |
| From `kill -9` until whole, just after that | | 10 s | 0.6 s ([it was 25](bugs/SG4-a-restart-waits-for-a-compaction.md)) | |
| All at once | | | The rebuild and retention ended. The backup had copied all, but had not exited at the limit of 240 s. | **68** |

All 107,530 sampled reads were right. Retention's p99 is 2.0 times the calm one before it and 2.5 times the one after, for a goal of 2.

**All at once misses the goal.** In that run the host kept the cores waiting for 471 s in all, against 3 s in the others. Its `--erase-within` of 80 s also made each round hurry.
But the pacer left the jobs 88% of the time, so it did not see the delay. [pacing.md](pacing.md#pausing-together) has the cause. These figures are from before that change.

**A rebuild whose senders die.** Both other nodes were killed and started 10 s into a rebuild. It took 49 s in place of 44, and began 16 snapshots for 13 groups.
Whole partitions are kept, and those under way start again. To go on from another replica, the receiver would have to join two different cuts of each history into chunks. I did not build that.

**30 minutes.** On a new cluster, 1,200 tasks of five effects came each second and fell due after 60 s. A backup followed, and erasure ran every three minutes. Nodes, load and backup shared three cores of a busy machine.

| Minute | 3 | 6 | 12 | 18 | 24 | 30 |
| --- | --: | --: | --: | --: | --: | --: |
| A node's memory, MiB | 759 | 809 | 925 | 906 | 908 | 931 |
| Its tasks that are due | 0 | 0 | 0 | 0 | 0 | 150 |
| Its oldest debt of erasure, s | 84 | 157 | 151 | 88 | 138 | 148 |
| New work's p99, ms (calm: 20) | 34 | 38 | 51 | 53 | 62 | 46 |

At each of ten looks, all of 200 sampled tasks from 100 s before had shrunk. The backup never warned that it was behind. Of 32 million requests, 31 had to be sent again.

[large-store.md](large-store.md) has a node with 100 million tasks.

## How far from the floor

The disk took 615 MB/s from `dd`, and the three nodes' new work needs about 45 of those.

| Job | The least that it must do | Share of the disk's rate | What it does besides |
| --- | --- | --: | --- |
| A rebuild | Read, send and write each byte once | 34% | Two pages of 512 KiB are in flight, and each waits for both loops. Keys pass through the receiver's Pebble. |
| A backup | Read and send what is new | 20% | The node reads every key first. The command sorts by hash, and reads the log after each page. |
| Retention | Write a tombstone | | Each replica loads the task, with three lookups, and then seeks its keys to delete them. |
| Erasure | Rewrite the live part of each file with a dead record | | It asks Pebble about each record of such a file. |

In format 2, a repair of 3 GB took 0.6 to 2.8 s on a busy machine (`-bench Repair -benchtime 1000000x`). That has not been timed in format 3.
