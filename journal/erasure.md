# Erasure

This is how format 2 was erased. Under load its rounds never ended; [history-files.md](history-files.md) has what took their place.

A task was tombstoned and its nodes restarted, and its passport number was still in all three logs, with no space freed. There were more places than the log:

- Spare segments, and the bytes beyond the end of a segment that was made from one.
- Tables, until a compaction brings the deletion to the value. If a snapshot is open then, both stay in one table of the last level, which nothing rewrites.
- Blob files, until a fifth of all of them is garbage.
- A follower's store. A big task was deleted in steps, one for each checkpoint, and a follower takes a checkpoint only after it applies an entry. I found that by reading. Now one write deletes
  it all: key by key up to 4,096 records or 2 MiB, and the rest as a range.
- A node that gave its replica up, or got the tombstone in a snapshot, and so never saw it. Any drop, install or mend therefore owes an erasure too.

## Options

I built only the last.

| Option | Against it |
| --- | --- |
| A key for each task, which is thrown away | The keys need erasing in the same way, from logs and snapshots too. Every payload is encrypted and decrypted, and no space is freed. |
| Overwriting in place | Pebble's files and the log's frames are checksummed, and the space stays. |
| Allowing no garbage in blob files, always | Each compaction would start to rewrite every file that it touched, tombstone or not. |
| A list of deleted ranges, each compacted at once | Keys are in hash order, so each flush spans them all. Every tombstone would merge the upper levels again. |
| **One durable debt, and rounds** | A round looks at the whole store. But Pebble skips the tables that no deletion lies above, so one tombstone is cheap all the same. |

A round waits for older snapshots, compacts the keys in slices, and writes one key again into each table that still has dead keys, so that Pebble rewrites it. Then it allows
no garbage for a second at a time, until the blob files that had some are gone, and waits for the old files to be removed. The log ends its segment, drops all up to
there once the state is durable, and removes those files instead of recycling them.

Debts gather for 1 s per 2 MiB of state, so that rounds average at most that rate of rewriting, until half of the bound is reached at about 90 GB.

## What it costs

The machine had 32 cores, one disk, and a load average of 20 to 50 from other work. `BenchmarkErasure` has 2 GB and two cores, and does not rest. Its three rounds follow each other.

| Values | Tables in a slice | First round | One record deleted | 10,000 deleted |
| --- | --: | --- | --- | --- |
| 4,000 B | 4 | 2.6 s | 0.7 s | 32 s, 15 s of CPU |
| 4,000 B | **2** | 2.1 s | 0.6 s, 36 MB written | 21 s, 10 s of CPU, 2.0 GB written |
| 200 B | 4 | 130 s | 5.7 s | 55 s, 22 s of CPU |
| 200 B | **2** | 105 s, 5.6 GB written | 4.2 s, 270 MB written | 38 s, 17 s of CPU, 2.3 GB written |

Both sizes of slice wrote the same bytes, so the times probably differ by the machine's load. I chose the smaller because nothing else is compacted during a slice,
and a stop waits for it. The first round also does the compactions that the filling left undone.

`BenchmarkRound` has three nodes of two cores on one disk, 110,000 tasks of 12 KB of which one in a hundred is tombstoned, and 2,000 new tasks a second. The three
rounds run at once, which is the worst case. A folder went from 1.9 to 1.6 GB, mostly by its log.

| Run | Load average | Round | p99 before | During | After | p50 before | During |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 1 | 52 | 35 s | 29 ms | 525 ms | 32 ms | 10.9 ms | 12.9 ms |
| 2 | 38 | 32 s | 38 ms | 44 ms | 33 ms | 12.8 ms | 13.7 ms |
| 3 | 25 | 32 s | 23 ms | 33 ms | 27 ms | 7.7 ms | 9.4 ms |

The first two runs had slices of four tables. I did not find the cause of the first run's stall. I suspected the removal of segments, which runs on the log's lane, and timed it in the second run: on the node that I looked at, no write of that round took 40 ms.

## What is left

- `MANIFEST` holds the first and last key of tables, and no values. A key has the task's name, which the tombstone keeps anyway, and may have a step's name. Pebble has no call that
  replaces the manifest, so that name can stay until it is next replaced.
- A group that cannot apply its log holds up the log's part of a round, and an open snapshot the state's. The metric shows it.

With a bound of one second, the simulator found a leader that could neither commit nor offer a snapshot, because its checkpoint waited on an uncommitted entry. Half of its machines now have that bound.
I planted four bugs in erasure, and the tests caught all.
