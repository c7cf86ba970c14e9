# The figures of 0.7.0 and 0.8.0

These are as the manual of 0.8.0 gave them. [Performance](../docs/performance.md) has today's figures, and the method. They were taken on other days, so compare them only with each other.

## 0.8.0 against 0.7.0

Each figure is the median of three runs in turn, with the range, on three nodes of two cores and a quiet host. 0.8.0 ran at commit 3a2f6a8d, and every audit was clean.
The loads are [the manual's](../docs/performance.md#method), except that the rack falls silent at 65 s, and the peak is the best of two numbers of tasks in flight.

| | 0.8.0 | 0.7.0 | Goal |
| --- | --- | --- | --- |
| New work's p99 wait before the loss, ms | 31 (28 to 32) | 30 (25 to 32) | 15: **missed** |
| Its p99 in the next 30 s, ms | 69 (55 to 106) | 63 (45 to 80) | 30: **missed** |
| Its p99.9 in those 30 s, ms | 110 (94 to 151) | 104 (80 to 119) | 120: met |
| CPU an effect, on all nodes together, µs | 608 (599 to 618) | 605 (589 to 613) | |
| 99% of the orphaned claims resolved, s | 10.1 (9.9 to 10.8) | 10.3 (9.0 to 10.8) | 10: **missed** |
| Thousands of batched effects a second at the peak | 77 (77 to 94) | 84 (75 to 84) | |

These loads use few of the paths that [0.8.0 made dearer](costs-of-0.8.md).

## 0.7.0 against 0.6.0

Each figure is the median of three runs, with the range, on three nodes of two cores. The fleet ran at commit c9bf0bb8, and the batched load at 0f14319e.

| A fleet loses a rack | 0.7.0 | 0.6.0 | Floor | Goal |
| --- | --- | --- | --- | --- |
| New work's p99 wait before the loss, ms | 21 (21 to 44) | 32 (23 to 73) | 5 (3 to 21) | 15: **missed** |
| Its p99 in the next 30 s, ms | 40 (36 to 149) | 93 (83 to 173) | 9 (4 to 48) | 30: **missed** |
| Its p99.9 in those 30 s, ms | 74 (68 to 215) | 160 (143 to 307) | 95 (64 to 148) | 120: met |
| CPU an effect, on all nodes together, µs | 592 (583 to 654) | 601 (596 to 611) | | |
| 99% of the orphaned claims resolved, s | 8.7 (8.6 to 11.2) | 10.7 (9.2 to 11.2) | | 10: met |
| p99 wait for providers, ms | 186 (152 to 309) | 377 (334 to 379) | | 250: met here |
| A node's peak memory, MiB | 1,379 (1,335 to 1,387) | 1,079 (1,066 to 1,079) | | 1,536: met |

No healthy attempt was fenced, and every audit was clean. The worst run of 0.7.0 missed every goal but memory.
[Three other runs](marks.md#the-result) of nearly the same code had a p99 of 45 to 84 ms after the loss, and **missed** the goal for providers with 377 to 508 ms.
The floor and 0.6.0 count a new worker's first dial. In 0.7.0 a Go worker connects before it takes work, which can take 2 s and is in no wait.

Two goals for higher rates are **missed**, in [single runs](marks.md#higher-rates). At 15,000 effects a second the fleet's p99 was 172 ms, for a goal of 50.
Asked for 30,000 with 200,000 live attempts over TLS, the nodes ran out of CPU at 21,200. From one client without TLS, [three runs](live-attempts.md) carried 29,600 with a p99 of 642 ms (496 to 906), for a goal of 100.

A followed [feed](feed.md) with the index raised the fleet's p99 by 14 to 27%, which **missed** the goal of a tenth. Its reader was at most 285 ms behind.

With batching, the peak is 77,000 effects a second (76,000 to 79,000), and 76,000 over two minutes. 0.6.0 did 73,000 (70,000 to 80,000), and Valkey 90,000 (87,000 to 101,000).
The goal of 1.5 times the best peer is **missed**. That load has no audit.
The Go SDK batches when one process runs many agents. Expect about a quarter as much from many processes with a few attempts each.

## Last measured for 0.3.0

These are from [the runs of 0.3.0](release-figures.md), before many fixes:

- One caller waited 2.9 ms at the median, which is twice the floor.
- Two minutes of the batched load reached 86% of the rate of a 4 s run.
- The nodes carried 203,000 live attempts at 29,600 effects a second, with up to 1,963 MiB each and a p99 of 632 ms.
- Under three times its capacity for 15 s, the cluster kept its rate and fenced no healthy attempt. But its p99 was still over 50 ms 25 s later, which **missed** the goal.
- `go run ./bench/stalls` tried 33 ways to stall a cluster, and five **missed** their limits. No bystander waited for more than 141 ms.

In `bench/backup.sh`, `--follow` stayed within 1.0 s at the peak and raised the p99 from 17 to 23 ms. Restoring 16 GB took 155 s, on nodes of 4 cores that used at most 2.1 GiB.
