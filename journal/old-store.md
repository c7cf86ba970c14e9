# What the store costs, new and old

## The problem

Short runs begin with an empty store, and so hide what compactions and Bloom filters cost later. A prototype's p99 at 100,000 effects/s was 34 ms on an empty store and
164 ms on one of 50 million tasks. `BenchmarkOldStore` grows one store with cold tasks, nine of one effect for each of five, and measures at each size.

All figures are from a shared VM whose load average was between 50 and 150 on 32 cores. Trust CPU times and medians, not maxima. Variants in one table ran at the same time, each on two cores, once.

## Age

Histories of 280 bytes an effect, written as fast as the store takes them. Each cell is before and after the changes below. The two runs were minutes apart, so a tenth or two may be the host.

| Tasks | Tasks/s | CPU µs a task | Bytes written an effect | Bytes kept | Absent task, p50 µs | Old task, p50 µs | Sublevels in L0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 million | 104,000, 230,000 | 6.2, 4.7 | 348, 346 | 348, 346 | 7, 8 | 58, 50 | 3 before |
| 5 million | 113,000, 154,000 | 7.9, 6.4 | 463, 453 | 328, 335 | 10, 12 | 80, 82 | 11 before |
| 12 million | 131,000, 205,000 | 8.4, 6.8 | 493, 476 | 343, 345 | 13, 13 | 91, 91 | 14, 16 |
| 20 million | 120,000, 156,000 | 10.0, 6.6 | 512, 481 | 330, 342 | 18, 49 | 116, 223 | 23, 70 |

The last row's "after" flatters the writes and not the reads: compactions had fallen behind. One compaction at a time did not keep up with 156,000 tasks/s at that size on that host.
Before, slow flushes had held the writes back. A node of two cores stores a fraction of that rate, so I left it. 50 million tasks did not fit the disk.

## Changes, each alone

With histories of 1,100 bytes an effect, and 600,000 tasks:

| Change | CPU µs a task | Tasks/s | Slowest write, ms |
| --- | --- | --- | --- |
| None | 11.4 | 52,000 | 688 |
| A batch is sorted by key | 10.0 | 56,000 | 589 |
| Flushes stop resting while writes are stalled | 9.6 | 107,000 | 221 |
| Both | 9.0 | 112,000 | 197 |
| Both, and memtables of 8 MiB (not kept) | 13.4 | 73,000 | 106 |

- **The rests** that keep a flush from holding a core also held the store to about 80 MB/s. They now stop while Pebble stalls writes, or L0 has more than 24 sublevels.
- **Smaller memtables** make a cheaper skiplist, so I expected a gain. The extra compactions cost far more.
- **Writes of 256 KiB** in place of 64: with tasks of 5.6 KB, 23.5 and 21.5 µs became 18.5 and 18.6. 512 KiB gave 19.2. I left Pebble's write-back at every 512 KiB, since
  larger bursts would lie ahead of the log's syncs on a slow disk.

**The cache grows with the tables.** Each table has one Bloom filter, of several hundred KB, and a lookup reads it whole if it is not cached. For a scale model I reopened the store of 20 million tasks
with less room for blocks, beside 64 MiB of memtables:

| Room for blocks | Like 128 MiB in all with | Old task, mean and p99 µs | With growth | Absent task, mean µs | With growth |
| --- | --- | --- | --- | --- | --- |
| 64 MiB | 20 million tasks | 142, 926 | | 23 | |
| 26 MiB | 50 million | 239, 1,649 | 135, 700 | 26 | 22 |
| 13 MiB | 100 million | 474, 2,087 | 139, 785 | 38 | 23 |

My first try at this showed no effect, because a store that has just opened has small memtables, and the blocks had their room. A fixed cache of an eighth of the memory would be simpler,
but it would fill with blocks that the page cache holds too.

## Direct log writes lost

They were taken up again for small frames; see [direct-log.md](direct-log.md).

The commit "Try writing large frames past the page cache" has them, for frames of 64 KiB or more. A bare file had promised much: a write and sync of 256 KiB took 1,340 to 1,690 µs of CPU in a new file,
and 240 to 360 directly. In a recycled one it took 310, against 180 to 250. In the log itself, with frames of 384 KiB, in two runs each:

| | New log, CPU s/GB | Full log | Reading an entry back, p50 µs | Mean |
| --- | --- | --- | --- | --- |
| Through the page cache | 3.1, 3.2 | 2.4, 2.5 | 6, 7 | 27, 33 |
| Direct | 2.5, 2.7 | 2.4, 2.4 | 144, 280 | 303, 574 |

That version pays for one more copy, into an aligned buffer. But a replica that stops leading replays its log on the loop, and a leader reads it there for a follower that lags.
Both would take ten times as long, for about 1% of a node's CPU. The log already used `fdatasync` and recycled its segments; [log.md](log.md) has those trials.

## Where the rest goes

In a profile of one of three saturated nodes, after these changes and with tasks saved once, storage was 12% of the CPU: 4.2% in the log's `fdatasync`, 2.3% in its write, and most of the rest
in flushes. The log's checksums and copies were under 1%. In the benchmark with small tasks, before the changes, compactions were 28%, the memtable 20%, flushes 14% and the writing of blob files 11%.
With tasks of 5.6 KB, the kernel's writes were about a third, and copies a quarter.

## Histories in segments: measured, and not chosen

They were [built later](history-files.md), for the cost of upkeep.

A prototype kept histories in append-only files, with pointers in Pebble. Its task cost 5 to 7 µs, against 15 to 19 as a row, and the pointers alone grew to 9 to 12 µs by 80 million tasks.
It found no gain in huge pages, larger memtables, or direct writes of blob files.

The commit "Try histories in append-only segments in the old store's benchmark" has that layout beside the rows: files of 32 MiB for each group, with checksums and parities, and pointers written
2,800 at a time in sorted batches. It has no recovery, erasure or repair. Each layout was grown to 50 million tasks once, one after the other, on a memory file system and two threads of a busy machine.
An effect has 256 bytes, and one task in ten has five. Old tasks are read and retried while writes go on. Each cell is rows, then segments.

| Tasks | CPU µs a task | Bytes kept an effect | Absent task, p50 µs | Old task, p50 µs | Its p99 | Slowest write, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1 million | 3.9, 4.3 | 315, 353 | 10, 5 | 59, 29 | 191, 234 | 114, 72 |
| 5 million | 5.2, 4.5 | 332, 390 | 9, 13 | 72, 63 | 417, 658 | 154, 62 |
| 20 million | 5.5, 5.1 | 309, 361 | 28, 16 | 149, 75 | 4,343, 306 | 175, 83 |
| 35 million | 5.7, 5.7 | 308, 353 | 38, 23 | 199, 106 | 1,347, 913 | 2,160, 83 |
| 50 million | 9.2, 6.1 | 306, 353 | 23, 11 | 146, 68 | 4,323, 399 | 39,005, 49 |

Segments are the better store at age. They read twice as fast, and never stalled. Rows cost the same until 35 million, but only because compactions fell behind: the store took 200,000 to 300,000 tasks a second,
ten times a busy node's rate, and at last stopped writes for 39 s. From 5 million tasks to 50, a row's cost grew by three quarters, and a segment's by a third. The memory file system does not count written bytes.

I kept the rows. All of Pebble was 10% of a saturated node's CPU, none of it on the loop, and the loop was the limit while a quarter of the cores stood idle. Segments could save about half of that. They need a new
format, with its own erasure, repair and snapshots, and that could not have been made whole for this release. They become worth it once nodes use both cores, or store over 100,000 tasks a second.

**A cluster on an old store.** I put 50 million rows of 16 bytes into each of three nodes, which makes as many keys as real tasks would, and ran batches for 8 s just after a start. They carried 57,900 effects/s at 88 µs.
An empty cluster, run next, carried 72,200 at 60 µs. That is 80%, in one pair on a busy machine. Of the old node's CPU, 23% was compactions, some perhaps left over from the filling. The scan for the filter of names took 5%,
and the reads of new tasks that it had yet to spare took 5% more.
