# What the fixes cost

## 0.6.0

The two headline workloads ran on 5cb80ac (0.5.0) and on 9e69418 in turn, three times each, on 32 cores. Each cell is the median, with the range. All six audits of the fleet were clean.

| | Before the fixes | After |
| --- | --- | --- |
| p99 wait before a rack's loss, ms | 34 (32 to 37) | 37 (29 to 39) |
| p99 wait after it, ms | 111 (109 to 134) | 117 (110 to 156) |
| p99.9 after it, ms | 209 (200 to 254) | 219 (188 to 254) |
| Server CPU an effect, µs | 615 (609 to 634) | 625 (596 to 633) |
| 99% of orphans resolved, s | 10.3 (9.5 to 10.4) | 10.9 (9.8 to 11.0) |
| Batched within a p99 of 50 ms, effects/s | 70,000 (50,000 to 70,000) | 70,000 (60,000 to 80,000) |
| Batched peak, effects/s | 85,800 (80,900 to 94,500) | 91,300 (80,600 to 92,200) |

Every range overlaps, so no cost is shown. Neither workload has refunds or the MCP proxy, and neither restarts a node, which is where these fixes cost most.

## 0.4.0 and 0.5.0 together

The two headline workloads ran on c2fb198 (0.3.0) and on 910a96f (0.5.0, before its last fixes) in turn, three times each, on 32 cores.
Each cell is the median, with the range. All six audits of the fleet were clean. The batched load has no audit.

| | Before the fixes | After |
| --- | --- | --- |
| p99 wait before a rack's loss, ms | 33 (30 to 38) | 35 (30 to 39) |
| p99 wait after it, ms | 114 (82 to 213) | 121 (104 to 132) |
| p99.9 after it, ms | 218 (154 to 377) | 201 (171 to 229) |
| Server CPU an effect, µs | 621 (603 to 623) | 627 (608 to 636) |
| 99% of orphans resolved, s | 9.8 (9.7 to 10.3) | 10.9 (10.3 to 10.9) |
| Batched within a p99 of 50 ms, effects/s | 60,000 (60,000 to 70,000) | 60,000 (all three) |
| Batched peak, effects/s | 80,700 (80,500 to 95,000) | 79,400 (77,200 to 85,100) |

Orphans probably take about a second longer: the two ranges only touch. The cause was not looked for, and the earlier build's range was wider in the comparison below.
The other ranges overlap. The medians for CPU (1% more) and the peak (2% less) lie just outside the earlier build's range, and the peak was lower in each of the three turns,
so a small cost there is likely but not shown. The waits after a loss vary too much to show a cost or rule one out. Nothing here tells 0.4.0's share from 0.5.0's.

The host kept the earlier build's runs waiting for 15.9, 1.4 and 2.6 s of CPU time, and the later build's for 3.6, 8.4 and 1.7 s, in runs of 193 to 242 s.
The run that waited longest also downloaded and compiled the dependencies, and had the best peak of all six.

## 0.3.0

The two headline workloads ran on 4eab22e and on 56b61c6 in turn, three times each, on 32 cores. Each cell is the median, with the range. Every audit was clean.

| | Before the fixes | After |
| --- | --- | --- |
| p99 wait before a rack's loss, ms | 27 (21 to 31) | 28 (28 to 32) |
| p99 wait after it, ms | 118 (56 to 164) | 167 (92 to 174) |
| p99.9 after it, ms | 264 (142 to 270) | 299 (156 to 340) |
| Server CPU an effect, µs | 603 (581 to 614) | 611 (599 to 621) |
| 99% of orphans resolved, s | 9.9 (8.3 to 11.0) | 10.4 (9.7 to 10.9) |
| Batched peak, effects/s | 77,500 (71,200 to 88,600) | 79,800 (74,800 to 91,900) |

The ranges overlap, so a slower tail after a loss is neither shown nor ruled out. The host kept two of the earlier build's runs waiting, for 10 s and 43 s of CPU time,
which may hide a cost: its one quiet run had the best waits of all six. The manual's figures for 0.3.0 are from another machine, before the fixes.

These should cost the most, by reading:

- A direct write of the log is now followed by `fdatasync`.
- An effect at a provider with `needs_token` takes a fourth write, and a Temporal step one more.
- Each node has a second connection to each peer, and saves what it has seen of the time once a minute.
- An entry is 9 bytes longer at level 2.
- A node with no replica of a partition spends one more round trip on its first write there after each election.

Each bug's own file has its cost in availability.
