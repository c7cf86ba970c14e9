# The data folder, in full

[The manual](../docs/storage.md) has what an operator needs. These are the details behind it, for whoever changes package `storage`.

## Starts, caches and the heap

On Linux the log is written past the page cache, where the file system allows it. So a node reads from its disk at every start, and to bring a returning peer up to date.

A start reads the whole log, then every live task, and then applies the log again from where the state is whole. That is at most about 10 s or 4 MiB back in each
partition. A crash adds what Pebble had not flushed.

The state's cache begins at 128 MiB on 2 cores and 512 MiB on 8. It grows by a sixteenth of the tables' size, so that it can hold their Bloom filters, up to an
eighth of `--memory`. Once the filters no longer fit, reading an old task takes two to three times as long or more. So allow at least 1 GiB of `--memory`, and
1 GiB more for each 40 million tasks that a node stores.

A live task takes the size of its history, which is mostly its payloads, and up to 1 KB more. A partition whose big tasks are in use also caches up to 16 MiB of
their old claims. Each replica keeps a filter of its tasks' names, of about 2 bytes for each stored task and at most a few MiB.

A busy node lets its heap grow to 640 MiB on 2 cores and
2.5 GiB on 8, so that it collects garbage seldom. That is cut to three quarters of the heap's part of `--memory`, and raised to five thirds of what is live.
Set `GOGC` to take that over. With 200,000 live attempts in a cluster of three, each with 2.7 KB of history, a node takes 1.1 to 1.3 GiB.

After a start, a replica reads the names of all its tasks in the background, 4,096 for each checkpoint. Until it has, each new task costs its leader a read.

## Damage to the state

After a read fails with an I/O error, the node writes a small file beside it and reads that back. If this fails too, the whole disk is at fault, and the
node stops. Otherwise it reads each sector again, and treats those that still fail as bad sectors.

A parity has a hash of each 4 KiB sector, and 32 stripes that each give back one bad sector. So two bad sectors of one
file are beyond it one time in 32, unless one of them has only a single bad byte. A mended sector must match its 64-bit hash, and the
file must then pass Pebble's own checksums. A parity is synced before its file counts, so it outlasts a power cut.

Opening reads the damaged file, and up to 256 MiB of others in case they are damaged too. For a blob file that is beyond its
parity it also reads the tables that refer to it, which may be most of the store's keys, though none of their large values. With 3 GB of state each case took
0.6 to 2.8 s (`go test ./internal/server/storage -run - -bench Repair -benchtime 1000000x`, on a busy AMD EPYC). A crash at any point of a repair loses nothing more.
The process exits if three openings in a row find nothing to repair, or after 100 with no quiet ten minutes between them.

## Damage to the log

Each write has a second copy of everything but its entries' data, and summaries repeat every vote and every entry's index and
term. Summaries take up to 6% of a busy log. A quiet node adds one on a fresh page within half a second.

| Damage to the log | What opening does | What peers must supply |
| --- | --- | --- |
| A flipped bit, anywhere | Keeps all else | At most one entry |
| Bad sectors, or a segment that is cut short or missing | Keeps all else | The entries that lay there |
| The same, if it takes whole writes after the last summary; the loss of the newest segment, or of all | Keeps all that it can place. The disk counts as [old](../docs/recovery.md#when-most-disks-are-old). | Their word, as for [an old disk](../docs/recovery.md#a-disk-that-comes-back) |
| Bad entries in the very last write, with no witness to say whether it was torn | Keeps the write | Those entries. If no peer has one, it is [dropped](../docs/recovery.md#damage). |

A damaged segment and all older ones are removed after 10 s, once the state has all that they held. When the scrub finds one, the node goes on running.

## Erasure

| Step | What happens |
| --- | --- |
| Wait | Debts gather for 1 s for each 2 MiB of state: at least a minute (or a quarter of `--erase-within`), and at most half of `--erase-within`. |
| State | The node rewrites the tables and blob files that hold anything deleted. It rests for three quarters of the time, or less if that is needed to end within a quarter of `--erase-within`. |
| Log | After a minute at most, it removes every segment and spare from before the round. A peer that is further behind then needs a snapshot. A damaged replica's entries are first copied to the log's end. |

One deleted task costs a table and a blob file. Deletions all over the store cost one rewrite of all of it, a few files at a time.

A round also does any compactions that are pending, which took 105 s just after the small values were stored. [erasure.md](erasure.md) has the runs.

## The witness

A second file, whose name ends in `-log`, says which log the witness is about, and holds the ctime that its file had after the node's last write. A third, `-seal`, says that the node kept that up to date.
A witness with another ctime has been put back, or touched. Then, or if that log ends in another write than the witness names, the folder is
known to be an old copy, which [can bring a hold](../docs/recovery.md#when-most-disks-are-old). A node locks its witness while it runs. A second process with the same
peer address removes it, and runs without one. If another log takes the address, as after a start on an empty folder, the first one's sums are kept for its return.
