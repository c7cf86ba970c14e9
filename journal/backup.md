# Backups

## The problem

With all three disks put back from cold copies, a retried job was charged again while status said healthy. There was
no backup. One had to be taken at the peak, stay within 5 s, go into a cluster of another size, and fit in bounded
memory at 20 million effects.

Unless they say otherwise, figures here are from a 32-core machine that other work kept at a load average of 20 to 70. They compare options.
docs/backup.md has the ones to quote.

## What is copied

These were weighed on paper, and only the last was built.

| Option | Why not |
| --- | --- |
| Pebble checkpoints of each node | Three times the data, tied to the number of nodes and partitions, and no way to follow. |
| A snapshot of each partition, and then its log | The view pins the store and the log for the whole copy, and a failover starts it again. The log is gone after about a minute at the peak, so an hourly backup would be a full one. |
| Histories, by task and offset | Chosen. |

With a log of facts, the store and the log say the same kind of thing: these bytes, at this offset of this history.
That makes copying idempotent and free of order. A scan needs no snapshot: each page is read afresh, from whichever
replica leads, and the log from the first page's index covers what changed meanwhile. Nodes keep no state for a backup.
A restore only routes each history by its hash.

The leader's memory is never read, since it runs ahead of the commit. The plan was to read a frozen view of the store.
None is needed: the store is written only on the state lane, and pages are read there.

## The folder

Sorted files that never change, a manifest that is replaced by a rename, and merges by size. A Pebble store would have
brought merging for free. But it takes a manifest or log that was cut short for an older state, where a restore must
exit with 1, and a backup should be readable for longer than one storage engine. The files are not compressed, because
the workloads' payloads are random and would not have shown what it gains.

Files are merged only with others of the same range of hashes. Merging by size alone would have rewritten a first
backup's twelve large files into one, for nothing.

## Adding to a backup when the log is gone

Comparing lengths is not enough. After disks are put back, the same steps run again and give histories of the same
length, with the same payloads at their ends. So the backup sends a checksum of each history's last 64 to 128 KiB, from
the start of a fact, whose time differs. An index and a term can be used twice in the same way, so a position in the log
carries its entry's checksum.

The first design let the log's changes into the folder while a scan was still comparing. A scan that then found a
difference would have left the last good backup mixed with another history. Now a scan's files join together, at its end.
The catalog waits for all partitions, or an old directory could bring a revoked key back.

The cost is that nodes read all their tasks for such a run. It saves the network and the folder's space, not their reads.

## Pacing

`wayfarer-peak.json` on 3 nodes of 2 cores. Separate runs were useless on this machine: one gave a p99 of 27 ms alone,
179 ms with a backup, and 54 ms with `--follow`, while the load average rose to 70. So the variants took turns of 4.6 s
within one run, eight times each. The waits are medians of about 29 single seconds.

| Rest after each page of 512 KiB | Copied | p50 | p99 | A node's CPU |
| --- | --: | --: | --: | --: |
| No backup | | 12.8 ms | 32.5 ms | 110% |
| None | 128 MB/s | 15.9 ms | 47.2 ms | 123% |
| 6 times the page's time (chosen at first) | 22 MB/s | 14.2 ms | 33.8 ms | 109% |
| 18 times | 9 MB/s | 14.6 ms | 41.5 ms | 110% |

The last row shows how large the noise still was. No rest is close to the limit of half, and more rest showed no gain. A
fixed rate was not tried: it would be too slow for an idle cluster, which is copied at 200 to 380 MB/s. So the rest grows
with the node's rate of writes.

The noise had hidden a miss. On a quiet machine, with `bench/backup.sh peak`, six rests more than doubled the p99. Cells are p50/p99 in ms.

| Rests | Effects loaded, and time measured | Alone | With a first backup | Copied |
| --- | --- | --- | --- | --- |
| 6, at 8d13ad2 | 2 million, 40 s | 7.1/16.6 | 9.2/46.8 | 2.4 GB in 52 s |
| 6, again | 2 million, 40 s | 7.8/16.9 | 9.0/38.4 | 2.0 GB in 49 s |
| 24 (chosen) | 400,000, 30 s | 7.6/17.8 | 9.8/24.2 | 0.6 GB in 41 s |
| 24, to a folder in memory | the same cluster, later | the same | 9.3/21.7 | 1.1 GB in 45 s |

The runs with 24 had a smaller store and a later server, with trips, so the rests may not be all of the gain. A large store has yet to be
run with them. In them the log's pages also rested 24 times. That was put back to six afterwards, unmeasured, so that `--follow` keeps the pace
that was measured at 8d13ad2: 0.74 s behind on average and 0.99 s at most, with waits of 8.3/23.4.

`bench/backup.sh size` ran once there, on 20,047,827 effects and 18.4 GB a replica. A first backup of 16.0 GB took 49.0 s, adding
the last 15% took 41.2 s, and the restore 155.2 s, in which the nodes used 2,181, 1,026 and 1,139 MiB. The machine's cores waited for the host for 17 s in all.

## Restoring

Histories go through the log, so every replica gets them in the ordinary way, and a restore survives a failover. I had
assumed that the log would set the pace. It outruns the store: in a restore of 2 million effects, a node had more than
64 MiB waiting for a checkpoint 89 times. Nothing bounded that, so a restore now waits whenever a node reports so much.

The cluster remembers which backup it was made for, by cluster and time. A repeat is idempotent by offset alone, so
a second run with another backup would otherwise have joined two histories without a word.

## Mistakes found on the way

- After a save had failed, another goroutine's could succeed, and record positions whose changes were never written.
  Found by reading; `TestNoSaveClaimsWhatAFailedOneDropped` keeps it.
- A date that a spreadsheet saved as its serial number, 46449, was imported as a span 70 years away, which would have
  protected nothing. Such numbers are now refused.
- The server's check of binary requests assumed that none has a fixed-width number, and refused the first checksum.

## Erased tasks

Under `--follow` the nodes erased a task, and the folder kept its payloads for good. Files were merged only with others of their size, so a small new file with
the tombstone never met the large old one with the payloads.

I weighed keeping a debt in the manifest, as the nodes do in their state. That is a new field, knows nothing of folders that are already there, and would
rewrite a first backup that merely has tombstones. The backup instead reads the folder, and rewrites all of it if any reader passed over hidden changes. That needs no
state, and costs a single run one more read of the folder. A follower pauses one second for every 2 MiB between two looks, which is the nodes' pace. Neither cost was measured on a large folder.

## By time

With 20 million tasks and 6,000 effects/s, the 24 rests left a backup 5.4 MB/s. The log held under four minutes, so a nightly run compared every task. And a run with nothing new took 68 s, to check its folder.
[History files](history-files.md) would have made the scan worse: in the order of hashes, each task is a seek.

**A node now sends its files in order,** and the command sorts them. Each write to a file begins with the last entry of the log that it may show, so a node sends only the writes after the backup's position. That position is
an index, and so is good at any replica. A tombstone leaves a note in the file for this. Notes go once most of their file is erased, and a backup from before that is compared as of old.

**The comparison also proved that the cluster had lost nothing.** Without it I needed another proof. The store now keeps each leader's stamp, with the index of its last entry. A leader never changes its own log, so a store that has the backup's stamp
up to the backup's index has the backup's history. Any doubt falls back to the comparison.

**The check of the folder is shared between runs,** by partition, so that each is read once a week. Every run still opens each file and checks its index. A manifest also says which files have tombstones, so a run without any reads nothing to find that out.

Left: a run that brings a tombstone still rewrites the whole folder, which is sorted by hash. That costs the backup's machine, and not the cluster. A change of leader starts that partition's copy again.

Before this, on a quiet 32-core machine, a first backup of 1.9 GB at the peak of 2-core nodes ran at 43 MB/s, with a p99 of 20 ms against 19 (medians of three).
On idle 4-core nodes, 16 GB took 49 s, and adding the last 15% took 41 s (one run each). [history-files.md](history-files.md#measured) has the figures since.

## Erasing from the folder

One tombstone had a run read and rewrite the whole folder. With a retention period every run brings tombstones, so none cost only what was new.

| Option | Against it |
| --- | --- |
| Let tombstones gather over several runs | A single run promises to erase before it ends. |
| A range of times for each file | A later change of a task does not say when the task was born, and clocks can be wrong. |
| A Bloom filter for each file | A million tombstones match every file by mistake. |
| **A list of the hashes of each file's tasks** | Chosen. It is 8 bytes for each task in each file, and a run still reads all the lists. |

Merges now stop at a 64th of the folder, between 256 MiB and 4 GiB. Otherwise the oldest file would be the largest, and would be rewritten at every run.

The whole rewrite had also dropped the changes that a backup is sent twice, and a test of the folder's growth failed without it. A scan now has its partition stored as it begins. Up to a checkpoint of each partition can still come twice in a run.
