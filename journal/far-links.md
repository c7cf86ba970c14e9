# Filling a long link

## The problem

A node sent a peer all its data on one TCP connection. With cubic and a loss of 0.1%, a connection keeps about 1.22 / √0.001 = 38 packets in flight. Over 80 ms that is 0.7 MB/s, and 1,500 effects a second with
receipts of 1 KB need three times as much. On [three sites](sites.md), the far replica fell behind unnoticed, since commits waited only for the near one. When that was lost, steps stalled until the far one had
caught up: for 4.4, 11.7 and 5.9 s in three runs. With BBR the stall was 1.6 s.

## Options

| Option | |
| --- | --- |
| Ask for BBR on each socket | Many kernels have not loaded it, or allow it only to root. It would need a fallback anyway. |
| Compress | Receipts may be random or encrypted. |
| QUIC | Its congestion control also halves at each loss, and it needs another port. |
| Number the envelopes, deal them over several connections, and put them in order again | One partition could use all the connections. But each loss would hold up every partition, and 0.6.0 could not read it. |
| **A lane for each Raft group** | Receivers need no change, since envelopes were always allowed to pass each other. |

Only the last was built. A peer is far if the kernel's least round trip is 10 ms or more. That needs no setting, and covers zones that are called racks. Lanes to a near peer would only multiply its packets.

A new leader must not wait for a dial. So heartbeats keep a group's lane open, and a request for a vote opens it. The election takes as many round trips as the dial does.

## Results

Site b is cut off, so every commit must cross the link of 80 ms. One run each.

| Leaders | Lanes | Steps a second before | Longest step in a, ms | In c |
| --- | --- | --- | --- | --- |
| Everywhere | No | 1,470 | 5,907 | 5,863 |
| Everywhere | Yes | 2,050 | 1,726 | 1,745 |
| In a | No | 1,190 | 15,293, until b came back | 15,638 |
| In a | Yes | 1,660 | 723 | 1,031 |

So naming a leading site without lanes would have made the stall worse: all the data then takes the longest link.

## What is left

One partition still has one connection, and so has a worker to its node. With 150 steps at once from one process, 80 ms away, a loss of 3% raised its median step from 509 ms to between 1.6 and 1.9 s.
A snapshot is one partition's too. Rebuilding 150 MiB in the far site took 156 s in 0.6.0, and has not been timed again.
