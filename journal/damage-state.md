# Damage to the state

One bad block used to make a node discard all its partitions. The rebuild then read a peer's files, met that peer's unnoticed
bad block, and so on: three flipped bits left partitions with no live copy.

The plan was to turn a bad block into a hole, a range of keys that peers refill. Holes alone proved too wide. In the test store of
`repair_test.go` (12,000 keys in five flushes), with the parities deleted:

| Damage | Keys in holes, for three files |
| --- | --- |
| A bit or a sector in a blob file | 8 to 15 |
| A blob file's footer, or the file | 274 to 512 |
| A bit or a sector in a table | 384 to 1,524 |
| A table's footer, or the file | 11,997 to 11,999 |

Keys begin with a hash, so each flush's table spans the whole store. Replicas flush the same tasks at about the same times, so a bit in
the same table on three nodes would often give three holes that overlap.

## Options

I built the last two. The others I judged from Pebble's source, and did not measure.

- **Excise the bounds in Pebble's `DataCorruption` event.** They are the whole file's, and a blob file has none. An excise also removes
  the good records of all other levels in the range, which may be the last copies.
- **Copy what can be read into a new store.** It takes time and space in proportion to the store.
- **Correct one bit from the block's CRC-32C.** A block of 8 KiB has 2^16 bits, so garbage would pass for a flipped bit once in 2^16, with no second
  checksum to catch it. It does nothing for a zeroed sector.
- **A parity beside each file:** an XXH64 of each sector, and 32 XOR stripes. It mends bits, sectors, indexes and footers alike, with no knowledge of
  Pebble's formats and no peer. Where a stripe has two bad sectors, a search for one bad byte tries 2^20 changes against 64 bits. It is wrong once in 2^44, and Pebble's
  CRC must then pass too. The parity of a flush's table or of a manifest is a full copy.
- **Salvage, beyond the parity.** A broken table or blob file is replaced by a sound one of the same name, and what it may have lost becomes holes.

Marks have no copy at any peer, so they get small tables of their own, whose parities are full copies. The node's own records are stored a second time among them.

## Cost

`BenchmarkState` at 400,000x, which writes 1.2 GB as fast as flushes allow. Four runs of each, in turn, on a 32-core AMD EPYC with a load average of 33 to 37:

| | Before | With parities |
| --- | --- | --- |
| µs for a value and two keys | 37.9 to 39.8 | 30.2 to 33.6 |
| CPU s/GB | 11.4 to 14.0 | 11.7 to 12.2 |
| Bytes written for each byte | 1.05 | 1.09 |
| A read that hits, p50 µs | 27.5 to 28.2 | 27.3 to 29.4 |

The first version was 8 to 26% slower in three pairs of runs. The parity's work counted in a flush's stints, so the flush rested more often. Writing in pieces of 64 KiB
instead of a block at a time more than paid for it. The parity alone runs at 5.6 GB/s.

`BenchmarkRepair`, seconds to open, one run each on the same busy machine:

| | 0.6 GB | 3 GB |
| --- | --- | --- |
| A sector of a blob file; with no parity; the whole file | 0.8; 0.9; 1.4 | 0.8; 1.1; 1.5 |
| A sector of a table; with no parity; the whole file | 0.6; 1.2; 1.0 | 0.6; 2.8; 1.2 |

Under load: `throughput.json` at 6,000 effects/s on three nodes with `--scrub-every 4s`, while a script zeroed a sector of a live file every 3 s, on each node in turn.
Four of the 15 files also lost their parity. All 15 were found, each opening took 0.7 to 1.7 s, holes closed within about a second, and the audit of 416,446 effects was clean.
The p99 wait was 356 ms, against 18 to 38 ms in the stretches with no reopening. Parities were 1.3% of the state.

## What went wrong

- The manifest lists a table's blob files, and a salvaged table may no longer use them all. Pebble's blob rewrite trusts that list, so the opening first has Pebble
  compact the salvaged table, with rewrites off. At first I moved all blob values into that table, and opening took 10 to 13 s. Now only those move whose order the loss has upset.
- Mending a missing file tried every sector against its whole stripe: 30 and 73 s. Only a stripe's one bad sector is worth trying.
- Pebble takes a bad record of its manifest for a torn tail, opens an older state without a word, and deletes the newer tables. So the manifest is mended before Pebble
  sees it. If it still does not read to its end, the unlisted files are kept.
- Pebble panics if the last write or the sync of a blob file fails. The buffer made that likely on a full disk, and the test of a full disk found it.
- A read of a bad blob block raises no `DataCorruption` event, so the next opening checked the whole store. The file's number is now taken from the error's text, and a test pins that.
- Under the race detector, Pebble's in-memory file overwrites the bytes that it is given, on purpose. A check of a good blob file then spoiled it.

## Left open

A large table that is lost whole is a hole as wide as its bounds. If that happens to overlapping tables on every replica, those keys cannot be read, even where each record has a good copy.

## Sectors that cannot be read

The tests had only ever changed bytes, but a real bad sector fails its read with EIO. That counted as an I/O error and stopped the node. The scrub reads
every file 2 s after a start, so one bad sector, even in a parity, stopped it after every start. The log had the same fault.

I could have taught each reader about EIO: the scrub, the repair, the salvage, Pebble's reads and the log's recovery. Instead the file system wrapper reads
such a sector as zeros, which all of them already handle and are tested on. Three things needed care:

- A disk that is detached for a while also gives EIO, and zeros for everything would set a good folder aside. So a failed read is followed by a probe, which writes
  a file and reads it back, and then by a second try of each sector. A disk that fails, passes the probe and fails again in the same sector is still misjudged.
  That costs what a zeroed sector does, and the originals of replaced state files are kept.
- Pebble reads its manifest in sequence and takes zeros for the end. Those reads keep their error. The repair, which comes first, reads it through the wrapper.
- The kernel reads a page before it changes a part of it, so the log could not have resumed in a bad sector. The wrapper first overwrites such a sector whole.

The new test spoils every file in turn, and found one that I had not thought of: Pebble replays its write-ahead log although that is switched off. It is now given an
empty one. A file that cannot be opened, or a folder that cannot be listed, still stops the node. The tests simulate the bad sectors; no real failing disk was used.

## Parities are synced

At first they were not, to spare each flush two syncs: the scrub would make a lost one again. That was wrong, and no SIGKILL could show it. On real machines a power cut left
the newest parities empty, and the newest tables are the ones that hold the marks. One flipped bit on each node then cost three of five nodes their whole folders.
`TestParitiesOutlastAPowerCut` fails without the sync.
