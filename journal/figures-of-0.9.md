# The figures of 0.9.0

These are as the manual of 0.9.0 gave them, and some are of earlier releases. [Performance](../docs/performance.md) has today's figures. They were taken on other days, so compare them only with each other.
The loads are [the manual's](../docs/performance.md#method), except that the rack falls silent at 45 s, and the fleet ran on memory that had been written before.

## 0.9.0 against 0.8.0

Each figure is the median of three runs of `bench/fleet.sh` in turn, with the range, on three nodes of two cores and a quiet host. Every audit was clean, and no healthy attempt was fenced.
Both releases had default settings on a machine of 128 GiB, of which 32 had been written once beforehand.

| | 0.9.0 | 0.8.0 | Floor | Goal |
| --- | --- | --- | --- | --- |
| New work's median wait before the loss, ms | 7.1 (6.7 to 7.4) | 11.3 (11.2 to 12.5) | 1.8 | |
| Its p99, ms | 13.5 (13.2 to 13.6) | 24 (22 to 26) | 3.3 (3.1 to 3.4) | 10: **missed** |
| Its median in the next 30 s, ms | 10.2 (9.9 to 11.5) | 18.7 (17.2 to 22.8) | 1.8 | |
| Its p99 in those 30 s, ms | 27.6 (21.9 to 30.5) | 64 (45 to 91) | 6.2 (5.4 to 8.0) | 20: **missed** |
| Its p99.9 in those 30 s, ms | 58 (57 to 69) | 115 (79 to 144) | 90 (74 to 90) | 120: met |
| Its p99 from the warm-up until after the node's return, ms | 25 (22 to 28) | 58 (53 to 81) | | |
| CPU an effect, on all nodes together, µs | 618 (611 to 627) | 603 (586 to 621) | | |
| 99% of the orphaned claims resolved, s | 8.4 | 9.8 (8.2 to 10.5) | | 10: met |
| p99 wait for providers after the loss, ms | 277 (186 to 311) | 272 (238 to 338) | | 250: **missed** |
| A node's peak memory, MiB | 4,211 | 1,355 | | 1,536: **missed** |

Most of the gain after the loss comes from [memory](../docs/operations.md#memory), which makes collections rare. None fell in those 30 s at full load. With `--memory 2GiB`, one pair of runs had 54 ms against 0.8.0's 64.
Much of the gain before the loss is probably that Go workers dial their leaders sooner, before it is measured. A fleet that has run for long would not see that part.
The journal accounts for [the distance to the floor](plain-second.md), and for [the cost of a message](cpu-regained.md).

In single runs, the fleet had a p99 of 26 ms at 8,600 effects a second, and of 58 at 9,600. So the goal of 15,000 within 50 ms is **missed**. Offered 26,000, the nodes carried 13,600 and fenced nobody.
Nodes of four cores carried 16,200 with a p99 of 51 ms.
The batched peak was 67,000 effects a second (66,000 to 69,000), against 69,000 (65,000 to 70,000) for 0.8.0 and 84,000 for Valkey. The goal of 1.25 times Valkey is **missed**.

`bench/loads.sh` runs both releases side by side on other loads. These are the medians of three runs, all with clean audits:

| Median and p99 wait in ms; µs of CPU an effect | 0.9.0 | 0.8.0 |
| --- | --- | --- |
| Effects of 4 KB, 3,000 a second | 11.2, **26.1**; 913 | 11.4, 24.7; 924 |
| Effects of 64 KB, 150 a second | **7.4**, 16.0; 7,883 | 7.1, 17.9; 8,025 |
| Steps of 200 effects | 7.2, 11.3; 468 | 8.4, 12.7; 471 |
| Load that rises from 4,000 to 24,000 a second | 16.2, 38.9; 228 | 17.2, 41.0; 232 |
| 300 partitions | 10.8, 25.7; 564 | 12.1, 25.9; 572 |
| 32 callers that wait for each answer | 7.0, 10.4; 631 | 7.9, 11.4; 673 |

The two bold figures are worse, by less than the runs differ.

## When all reconnect at once

In `workloads/crowd-reconnect.json`, 40,000 workers lose their TLS connections to six nodes of two cores. In [three shortened runs](mass-reconnect.md) on one quiet machine, no healthy attempt was fenced.
The p99 wait went from between 26 and 61 ms to between 3.3 and 5.4 s, and was under 120 ms again after 6 s. When 5,000 workers died at that moment, 99% of their claims were resolved in 15 s.

## Several sites

These were [measured on one machine](sites.md) at about 1,600 effects a second, with a packet loss of 0.1%. Site a leads, b is 30 ms from it, and c is 80 ms from a and 55 from b.
No attempt in a healthy site was fenced.

| A worker's wait, ms | In a | In b | In c |
| --- | --- | --- | --- |
| The median step of one call, at a fencing provider | 82 | 161 | 300 |
| The median step of four requests | 160 | 321 | 521 |
| The longest step when another site is cut off | 723 | 1,186 | 1,384 |
| The same when it loses 15% of its packets | 571 | 1,498 | 1,641 |

## A standby

`bench/standby.sh` [moved](standby.md) a cluster that 0.6.0 had made from 3 nodes and 12 partitions to 30 and 300, at 5,900 effects a second. The longest waits of three runs were 0.6, 0.7 and 1.3 s.
In one run over a link of 80 ms, a standby was at most 0.33 s behind. It caught up from ten minutes away in 105 s, and a promotion served reads in 0.26 s.

On three nodes, [300 partitions](partitions.md) keep 63% of the peak of 12 with 8,000 tasks in flight, and 83% with 32,000. The goal of 85% is **missed**.

## Large stores

Upkeep was [measured](history-files.md#measured) with 20 million tasks, on nodes of two cores and 1 GiB. These are single runs of `bench/old-store/run.sh` beside 6,000 effects a second, whose calm p99 was 12 to 16 ms.
The backup had four cores of its own.

| Job | Result | New work's p99, ms |
| --- | --- | --- |
| A first backup | 123 MB/s | 17 |
| Another after five minutes | 562 MB in 17 s | 11 |
| Rebuilding a node | 208 MB/s | 19 |
| A million tasks fall due | Nothing shed | 31 |
| Erasing them | 45 s | 16 |
| All at once | The backup had not ended after 240 s | 68: **missed** twice the calm figure |

Those runs had an earlier pacer. With [the present one](pacing.md#the-present-pacer-at-full-size), one run on a busy host with half the payloads **missed** both rates: 41 MB/s for a backup, and 119 for a rebuild.
All jobs at once then nearly stopped new work. In 30 minutes of tasks falling due as they came, no backlog grew and memory was flat.

Other single runs:

- A node of two cores with [100 million tasks](large-store.md), all in the page cache, kept 66 to 104% of a new store's peak, and served within 1.1 s of a kill.
  Just after that it kept 53%. It took 930 MiB under a limit of 1,024.
- On one node beside 6,000 effects a second, a search in the console took 0.3 to 0.5 s, and one provider's totals out of 20 million entries took 5 s.
- Among 20 million tasks in memory, finding a token took 30 ms, and searching all names took 4.4 s.
- Reconciling a million lines in 500,000 tasks took 23 s, with the command and three nodes on two cores.

## The SDKs

With 64 steps of one call at once, at a fencing provider, one process makes 4,200 to 4,700 steps a second in TypeScript, 1,600 under Python's asyncio and 1,300 with Python's threads. The goals of 5,000 and 2,500 are **missed**.
Those are [medians of three runs](client-speed.md#090) with three local nodes on six cores, the client on two, and a disk that other clusters shared.

A Go client on 2 cores sends 101,000 to 122,000 operations a second on a stream, and a quarter of that as unary calls. The MCP proxy adds about 4 ms to an effect.
[The journal](earlier-figures.md#clients-and-the-console) has those runs, and what it costs to hold many attempts.

## Other loads

These were last measured on [earlier releases](figures-of-0.7-and-0.8.md):

| Load | Result | Release |
| --- | --- | --- |
| The fleet with a followed [feed](../docs/feed.md) and the index | Its p99 rose by 14 to 27%, which **missed** the goal of a tenth. The reader was at most 285 ms behind. | 0.7.0 |
| 200,000 live attempts, from one client without TLS | 29,600 effects a second, with a p99 of 642 ms: **missed** 100. Over TLS the nodes ran out of CPU at 21,200. | 0.7.0 |
| One caller | A median of 2.9 ms, which is twice the floor | 0.3.0 |
| `go run ./bench/stalls`, with 33 ways to stall a cluster | Five **missed** their limits. No bystander waited for more than 141 ms. | 0.3.0 |
| `bench/backup.sh` | `--follow` stayed within 1.0 s at the peak, and raised the p99 from 17 to 23 ms. Restoring 16 GB took 155 s, on nodes of 4 cores. | 0.3.0 |

## Against other stores

Only the first release was [compared with several other stores](earlier-figures.md#against-other-stores), on the same cores and with the same batching.
It was level with sharded PostgreSQL and Valkey, and carried about 2.5 times as much as etcd.

## More nodes

These ran on virtual machines with a round trip of 2 to 3 ms, and some hosts withheld half of a machine's cores. [Where the time goes](where-the-time-goes.md) has the method.

Each row is one run of the fleet, through the loss of one rack in eight. Those with no relays are of a build between 0.8.0 and 0.9.0. No audit found a fault, and no healthy attempt was fenced.
In the first run on 300 nodes, two of the 20 audits were cut short.

| Nodes | The floor's p99, ms | p50 before | p99 before | p99 in the next 30 s | Every partition served again, ms | 99% of orphans resolved, s |
| --- | --- | --- | --- | --- | --- | --- |
| 30, with relays | 103 to 134 | 26 | 134 | 190 | 214 | 8.1 |
| 30, without | 105 to 138 | 37 | 206 | 136 | 249 | 8.2 |
| 300, with relays | 254 to 268 | 28 | 182 | 360 | 1,491 | 9.2 |
| The same again | 254 to 268 | 39 | 287 | 344 | 757 | 8.2 |
| 300, without | 158 to 177 | 47 | 272 | 389 | 776 | 8.5 |

The p99 follows the most starved hosts. So do the leaders: on 30 nodes a fifth of them moved in five calm minutes, which **missed** the goal of 2%.

| The most short effects carried in a second, [in turn](relay.md#the-release-on-thirty-machines) | One cluster of 30 | Ten of 3 | Ratio |
| --- | --- | --- | --- |
| With relays, three runs on machines of four cores | 237,000 to 272,000 | 304,000 to 319,000 | 84, 77 and 89% |
| Without, two runs on machines of three | 78,000 and 89,000 | 148,000 and 151,000 | 52 and 60% |

The goal of 80% was **missed** once, and the ten had not reached their limit. That of a p99 within twice the small clusters' is **missed**: with relays it was 1.2 to 2.2 times theirs at 90,000 a second, and 3.0 to 4.5 at 180,000.
300 nodes carried 220,000 a second in one run, in which the workers' machines were the limit.
