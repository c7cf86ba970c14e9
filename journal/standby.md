# A standby cluster

## The problem

A cluster that starts on three nodes has 12 partitions for ever. The only way to more was a restore, which fences every attempt and needs reconciling.
A restore was also the only answer to a lost cluster. It loads about 100 MB/s, so a month of history would take hours.

Splitting a partition was weighed first, by reading the code. Partitions do not know their range, so with an old map or an old disk the parent would take a moved task for new, and grant its
slot again. Leases, chores, holds, search cursors and backups would each have to follow a split. And it does nothing for a lost cluster. A second cluster cures both problems.

## Who decides a switch

| Option | |
| --- | --- |
| The standby decides. Each of its partitions opens once it has the seal. A seal is lifted only if the standby promises never to serve. | The first design. If the standby dies during a switch, the ledger stays down. A standby from old disks can promise what it has already broken. |
| The command sends each partition a seal, a lift and an opening. | Every one can come late, and a command that dies leaves some partitions sealed. |
| **The first cluster's directory decides, and partitions follow their copies of it.** | Chosen. A switch is three entries. The first cluster can call it off alone, on a timer. Leases begin again only when the standby opens, and workers are knocking there by then. |

The price is that all partitions wait for the slowest, which accounts need anyway.

The protocol was searched exhaustively before it was built (`internal/server/standby/model_test.go`). Leaders act on any version of their directory, commands on anything ever heard, and any group's disks
may go back to any time. The largest run had one partition on each side, two switches, two writes and two rollbacks: 5.4 million states. The test keeps three smaller ones, with two partitions on either side.
A run with two partitions and a rollback was not finished. It finds seven planted mistakes in 8 to 11 steps. Five of them are about old disks, and each is a rule in the code:

- Only the calling off of that very switch lifts a seal. A directory from old disks could begin a later switch, and call that off.
- A directory that has gone back during a switch decides nothing.
- A held partition shows no seal.
- A standby's partition that has gone back opens only held. It cannot know that it never served.
- No hold is released once the ledger is leaving.

## Following

A command carries the writes, as `backup --follow` does, so nodes need no key to another cluster and no new connection. It reads with the backup's code, and loads with the restore's.

| Where the position is kept | |
| --- | --- |
| In the command's folder | A standby that loses writes would have gaps that nobody sees. A promotion would need that machine. |
| **In each partition of the standby, in the entry that brings the facts** | Chosen. The command has no state, and two may run. So `switch` simply runs a relay of its own. |

A scan brings a history's parts in any order, and a partition takes them only in order. So a scan is sorted in a spool on the command's disk, with the backup's files.
A standby has no folder to compare tasks with, so it goes by the [leaders' stamps](backup.md#by-time) to know that the first cluster has lost nothing.

## What the first design had missed

| | What was done |
| --- | --- |
| A token is a hash of the cluster's id, so a repeated claim would get a new one. | Tokens come from the id of the ledger's first cluster. |
| Views and the ids of turns count from their partition's floor. A new partition can have tasks from several. | It inherits a floor for each range of hashes. Taking the highest would have voided pending approvals. |
| "Old cursors of the feed get a replay." A replay lacks the entries of erased tasks, so the first real test missed a payment. On a large store it also takes hours. | The standby keeps the first cluster's batches as archives. A cursor finishes those, and goes on with no replay. |
| A key could be revoked between the last copy and the move. | The seal also freezes providers and keys. |

## What the simulator found

- A standby answered "provider has not been set" before it had the catalog, where it must be unavailable.
- A replica that installed a snapshot later overwrote a leader's stamp with an older index. A backup then only compared all tasks. A standby took it for a loss (seed 17,000,000,535).

The simulator's relay is an actor that sends the same requests. The command's own code runs only in `test/backup`.

It first missed 4 of 12 planted bugs in 400 seeds. Two were about seals, and are caught now that it judges those directly. A unit test has the third, an old copy of the directory that lifts a seal.
The fourth turns a feed on a tick after the opening, and no test catches it. The 11 in `test/planted/standby.go` are caught within 40 seeds.

An independent tester (a model) then found QB31 and QB32. [SB10](bugs/SB10-a-promotion-leaves-part-of-a-request.md) was found by reading.

## Measured

These are from `bench/standby.sh`, with every node on one quiet 32-core machine. Wayfarer had about 5,200 commits a second and 37,000 live attempts at each switch.
Every audit was clean, and no healthy attempt was fenced.

| From 3 nodes and 12 partitions to 30 and 300 | The command took | Waits that began in the switch's second: p99 | Longest |
| --- | --: | --: | --: |
| The peak, twice | 2.0, 2.2 s | 420, 369 ms | 598, 602 ms |
| Every effect on one card and in a slot, once | 1.8 s | 1,810 ms | 2,040 ms |
| A cluster from 0.6.0, at 3% of the load, with all 33 nodes on three busy cores, once | | 2,040 ms | 2,081 ms |

| Over a link of 80 ms with no limit of bandwidth, once each | Three nodes, Wayfarer's peak | One node on shared cores, 6,000 small effects a second |
| --- | --- | --- |
| Behind: median, most | 257, 299 ms | 271, 312 ms |
| Catching up | 4.6 s after 20 s away, from the logs | 69 s after ten minutes, by a scan of about 450 MB |
| A promotion and a read | 0.21 s, with 0.6 GB a node | 0.11 s, with 1.1 GB |

The floor of the lag is 80 ms, since a page shows the time at which it was asked for. A log is read every 200 ms, which adds 100 ms on average. The rest is the standby's commit, and that status shows the oldest partition.

A scan first read the log after every page, so a page cost two round trips: 3 MB/s with two scans. Now it reads the log twice a second, and made about 6.4 MB/s with smaller tasks.
That is the floor for one page of 512 KiB at a time. A first copy of a terabyte over such a link would take about 15 hours from three nodes, and needs several pages in flight.

## From 0.6.0, and ten minutes away, both at the peak

These runs had about 5,900 commits a second and 40,000 live attempts. The move had 22 or 24 cores, and the far link the machine's other 10 or 8. They shared one disk.

0.6.0 made the first cluster, which was upgraded and then moved to 30 nodes and 300 partitions. Each of four runs had 392,000 effects, a clean audit, and no healthy attempt fenced.

| Run | The command took, s | Waits that began in the worst second: p99, ms | Longest in that second, ms |
| --- | --: | --: | --: |
| 1 | 2.5 | Not known | Not known |
| 2 | 2.0 | 578 | 676 |
| 3 | 2.4 | 680 | 1,294 |
| 4 | 1.8 | 406 | 618 |

The script first printed eight seconds by its own clock, and those of run 1 show no pause. It now prints the worst seconds.
Single waits of up to 1.9 s fell in seconds with an ordinary p99. A run with no switch has them too, up to 3 s, which fits a claim that waits for a rival's call to its provider.

| Ten minutes away, over 80 ms; once each | Behind: median, most | Catching up | A promotion and a read |
| --- | --- | --- | --- |
| 6 scans at once | 278, 328 ms | Not done after about 190 s, when the run was ended | Not reached |
| **All 12 at once** | 236, 287 ms before; 287, 334 after | 105 s | 0.26 s, with 4.4 GB a node |

In a smaller run, one scan made 2.3 MB/s beside a load, and loading took a sixth of its time. The peak writes about 5 MB/s, so six scans would have needed five minutes or more.
The limit of two scans for each node dates from before nodes paced their own reads. Now it only bounds the spool, so it stays for a first copy, and 16 catch-ups may run at once.

| Of the 105 s | s | How we know |
| --- | --: | --- |
| 2.9 GB in pages of 512 KiB, 12 in flight | 37 | Arithmetic |
| Loading | About 16 | The smaller run's share |
| The pacer's rests, reads of the log between pages, and short pages | About 52 | The rest; not separated |

## Left

- `switch` copies beside a running `follow`, which doubles the standby's load. It waits until it is within a second, and gives up if a saturated standby comes no closer.
- The cost to a cluster with no standby was not measured. It is a comparison for each request, and a look at the directory for each entry and tick.
