# The log, and the state beside it

A node must sync about 80 MB/s of Raft entries for some 48 groups, and store 50 MB/s of history, on two
cores that also do everything else. A lone small write must cost one cheap `fdatasync`.

All figures are from two cores of a shared VM, on ext4 over one virtual disk that other jobs were using
(load average near 8 of 32). Where a cell has two figures, they are two runs. CPU is user plus system.

## A log in Pebble, or segment files

Commit 368f689 has both: `go test ./internal/server/storage -run - -bench 'Log$|BareFile' -benchtime 1000x`.
The Pebble log had a store of its own, one synced batch for each write, and range deletions at the same
512 MiB retention. It covered the write path only (append, hard state, sync, compact). I tried it with and
without value separation. Writes were paced to at most 80 MB/s. This table is past the retention:

| One sync carries | Log | CPU µs a write | CPU s/GB | p50 µs | p99 µs |
| --- | --- | --: | --: | --: | --: |
| 1 x 300 B | segments | 68, 45 | | 153, 123 | 263, 220 |
| | Pebble, values separated | 82, 154 | | 159, 180 | 553, 837 |
| | Pebble | 763, 357 | | 256, 161 | 7,926, 3,020 |
| 16 x 1 KiB | segments | 78, 70 | 4.8, 4.3 | 169, 143 | 316, 306 |
| | Pebble, values separated | 170, 188 | 10, 11 | 198, 241 | 500, 569 |
| | Pebble | 866, 696 | 53, 42 | 347, 242 | 6,295, 8,281 |
| 48 x 8 KiB | segments | 597, 524 | 1.5, 1.3 | 709, 645 | 3,180, 1,390 |
| | Pebble, values separated | 1,531, 2,040 | 3.9, 5.2 | 727, 786 | 4,989, 6,677 |
| | Pebble | 5,138, 5,165 | 13, 13 | 963, 795 | 17,276, 17,265 |

Pebble's small writes there also pay for compactions left over from filling the log. On a new log, with
none, 300 B cost it 97 to 120 µs of CPU (p50 222 to 277 µs), against 52 to 54 µs (p50 137 to 142) for
segments. The segments' worst run was large writes on a new log: 3.7 s/GB and p99 6.8 ms, against 1.4 and
2.3 in the other run. Bare files were as slow in that run, and I did not find out why.

Segments won: at 80 MB/s they take about 0.11 of a core, and the better Pebble 0.3 to 0.4. They also run
unchanged in the simulator, and give the witness one checksum that names the whole log. The price is
recovery code of our own. Opening a full log from the page cache takes 0.23 s with 8 KiB entries, and
0.69 s with entries of 100 B. The slowest write of any run, segment rolls included, took 10 ms.

## Preparing a segment

A bare write and `fdatasync`, p50 in µs:

| File | 300 B | 16 KiB | 384 KiB |
| --- | --: | --: | --: |
| appended to | 229, 224 | 263, 318 | 685, 1,339 |
| `fallocate`d | 144, 143 | 253, 261 | 651, 1,412 |
| written before (zeroed or recycled) | 138, 142 | 169, 145 | 516, 483 |
| the same, out of the page cache | 145, 135 | 162, 147 | 551, 1,275 |
| the same, with `O_DIRECT` | 150, 145 | 145, 139 | 510, 449 |

`fallocate` helps only while writes stay within a block. Overwriting always helps. So old segments are
recycled, and until there are any, a small write that reaches the end of its file extends it by 256 KiB
of zeros. That needs no background job, and an idle node's folder stays under 1 MiB. I expected more of
`O_DIRECT`. It saved up to a quarter of the CPU of large writes, and would send the loop to the disk
whenever a follower lags, so I left it out.

## Pebble's options for the state

`BenchmarkState` writes values of 1 to 5 KB, each with two small keys, all in random order and at three
times the goal's rate. Two runs shared the disk at a time. Sizes are in MiB.

| Stored | Options | CPU s/GB | Bytes written a byte | Slowest write | Get of an absent key, p50 |
| --- | --- | --: | --: | --: | --: |
| 6 GB | values in the tables | 12.7, 10.4 | 4.8 (second run) | 8.5 s, 5.2 s | 68, 57 µs |
| 6 GB | separated, L0 compacted at 8 flushes | 9.2, 8.1 | 1.3 | 27 ms | 4 µs |
| 6 GB | the same, with a write buffer of ours | 7.7 | 1.3 | 19 ms | 4 µs |
| 6 GB | that buffer, L0 at 24, levels 4 times apart | 5.4 | 1.1 | 16 ms | 9 µs |
| 6 GB | that buffer, L0 at 32, memtables of 64 | 4.4 | 1.1 | 8 ms | 5 µs |
| 18 GB | L0 at 32, blob reference depth 200 | 9.9 | 1.8 | 10.5 s | 24 µs |
| 18 GB | L0 at 32, depth 1,000, no compression | 7.1 | 1.2 | 14 ms | 18 µs |
| 18 GB | the same, with Snappy | 6.4 | 1.1 | 22 ms | 14 µs |
| 6 GB | **chosen** | 4.9 | 1.1 | 171 ms | 7 µs |
| 30 GB | **chosen** | 7.4 | 1.2 | 149 ms | 9 µs |

- With values separated, a profile put 43% of the CPU in merging keys, so I let more flushes gather in L0.
  The write buffer gained 5%, and I removed it. Snappy changed the size by 1% and the CPU by no more than
  runs differ.
- Any limit on blob reference depth is a cliff: all tables reach it together, and everything is rewritten.
  So there is none, and garbage is left to the rewriting of single blob files.
- Memtables of 64 were cheapest, but the process peaked at 460 MB. The chosen options peak at 278 MB (6 GB)
  and 324 MB (30 GB), against 22 MB when just opened, and at 426 MB without cgo. That misses the aim of
  250 MB a little. Allowing only two memtables is the likely cause of the slowest writes, which hold up
  the state's lane and no client.
- At 30 GB a present key took 39 µs (p99 750), opening took 0.4 s, and an export ran at 213 MB/s, mostly
  from the page cache. The goal's 50 MB/s will cost 0.25 to 0.4 of a core.
- I assumed that compactions would soon free a dropped group's space. After I dropped 2.1 GB, 3.6 GB of
  further writes had freed nothing. Now a drop compacts its range, and most was free in about 11 s.

## What the tests found

- Pebble v2.1.7 panics when a blob file is missing or has a bad footer, and its source shows the same for
  a bad block in a blob file that it rewrites. Both can happen on its own goroutines, so the node would
  have crashed at every start instead of being rebuilt. It also drops the error of a failed rewrite, and
  panics on a failed directory sync. `pebble_files.go` gets there first. Check it at each upgrade.
- I planted twelve bugs in the log and the state, and the tests caught eleven. Ignoring a frame's salt
  went unseen, because padding nearly always overwrites the stale frame that follows. It has a test now.
