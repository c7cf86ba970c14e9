# The log is written directly

## The problem

A write waits for two syncs of the log in turn, its leader's and a follower's. In a fleet a node synced 550 times a second. Each took about 0.9 ms, and together they took 7% of its CPU.
A kernel profile showed the page cache's write-back, a write of the inode, and the flush.

Direct writes had been [tried and dropped](old-store.md#direct-log-writes-lost) once. That trial covered only frames of 64 KiB or more, and still called `fdatasync`.

## Options

A bare file on ext4 and a virtual disk, 240 writes each, on a busy machine. Cells are the median time and the CPU of the writing thread, in µs.

| | 8 KiB, old file | 256 KiB, old file | 8 KiB, new file | 256 KiB, new file |
| --- | --- | --- | --- | --- |
| `pwrite` and `fdatasync` | 728, 313 | 774, 316 | 984, 325 | 1,657, 794 |
| The same with `O_DIRECT` (chosen in the end) | 598, 179 | 691, 169 | 729, 279 | 1,144, 275 |
| One `pwrite` with `O_DIRECT` and `O_DSYNC` (chosen at first) | 579, 160 | 601, 187 | 759, 287 | 663, 269 |

The third row [lost every write](bugs/direct-log-skips-fsync.md) in its first power cut, so the log now uses the second. The figures below are from before that.

In the log itself the gain was smaller. These are from `BenchmarkLog`, on a log that recycles its files, in one run each and ten minutes apart:

| A sync of | Median µs, before and after | CPU µs, before and after |
| --- | --- | --- |
| 1 entry of 300 bytes | 355, 283 | 170, 132 |
| 16 of 1 KiB | 445, 345 | 250, 194 |
| 48 of 8 KiB | 1,172, 1,165 | 991, 932 |

So small frames gain a fifth, and large ones nothing that shows. Under batches the log's lane went from 2.8% of a node's CPU to 5.4%, in two profiles half an hour apart. The front door was rebuilt
between them and I did not count the syncs, so I cannot say how much of that is direct writes. The lane is not what limits that load.

The format is unchanged. A frame begins in the middle of a page, so the writer repeats the start of that page from its last write, as write-back did. It is a layer under the one that handles bad sectors.
The simulator's disk knows nothing of it, so it has tests of its own against a plain model of a file.

## The price: reading back

An entry that has left memory now comes from the disk. A leader reads those on its loop for a peer that returns, and so does a replica that rewinds. From the page cache an entry of 8 KiB took 15 µs.

| Read-ahead | Mean µs for entries of 1 KiB | Of 8 KiB |
| --- | --- | --- |
| 1 MiB, asked for by the reader | | 613 |
| 512 KiB, only after small entries | 87 | 103 |
| 2 MiB, asked for by another goroutine, and the system's own turned off (chosen) | 45 | 218 |

I had thought that `FADV_WILLNEED` only starts a read. It also allocates every page, in the caller. With the second row, a leader that served a woken node spent 9% of its CPU there, and
had one pass of 31 ms. The last row is slower for large entries in this benchmark, which reads as fast as it can and so overtakes its own read-ahead. Catching up is paced. I did not repeat the woken node's run.

## Entries are copied on the lane

The loop used to copy each entry into the frame and take its checksum, which was 2.4% of its time under batches. It now leaves room, and the lane fills that in. The work is the same, on the other core.
