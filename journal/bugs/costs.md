# What the fixes cost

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
which may hide a cost: its one quiet run had the best waits of all six. The manual's figures are from another machine, before the fixes.

These should cost the most, by reading:

- A direct write of the log is now followed by `fdatasync`.
- An effect at a provider with `needs_token` takes a fourth write, and a Temporal step one more.
- Each node has a second connection to each peer, and saves what it has seen of the time once a minute.
- An entry is 9 bytes longer at level 2.
- A node with no replica of a partition spends one more round trip on its first write there after each election.

Each bug's own file has its cost in availability.
