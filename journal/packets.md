# Fewer packets for each effect

The rate within 50 ms had grown only 2 times from 3 nodes to 30. The final figures are in [first-scale-figures.md](first-scale-figures.md). These
experiments ran on one set of virtual machines with a round trip of 1 ms, for 11 s each, on fresh nodes.

## Where the time went

On 30 nodes a machine was about equally busy at 30,000, 60,000 and 95,000 effects/s: 1.34 to 1.43 of its 2 cores,
with 0.2 more withheld by its host. Batches grew only because queues did. One node's segments a second, at 60,000:

| | With data | Bare TCP acknowledgements |
| --- | --- | --- |
| From clients | 4,500 | 700 |
| To clients | 2,700 | 1,100 |
| To and from peers | 5,750 | 4,200 |

That is nearly 10 an effect. In a profile of the whole machine, the node's own code was a third of the busy time. The rest
was the kernel and the network's tunnel, with 56,000 context switches a second. Generators were not the limit: the
tunnel's thread on one was half busy. Nor were the shared tasks, which waited as long as ordinary trips. Leaders
already sent no message for the commit index alone.

## What I tried

Commit 891a15f has all but the last of these behind switches. Each row is one comparison on 30 nodes.

| Design | Thousand effects/s | p99 without, ms | With | Kept |
| --- | --- | --- | --- | --- |
| Delayed TCP acknowledgements between nodes | 60 | 86 | 78 | yes |
| Disjoint copysets, so 2 peers and not 4 | 60, and 84 | 68, and 61 | 57, and 54 | yes |
| Calls are let in every 2 ms | 60 | 78 | 67 | no |
| The next round waits for the last, 3 ms at most | 90 | 80, 58 | 52, 57 | yes |
| The client sends every 0.4 ms at most | 90 | 52, 57 | 56, 58 | no |
| The whole loop runs once a millisecond | 60 | 78 | 74 | no |
| One follower at once, the other every 20 ms or when the first is late | 84 | 55 | 54 | no |
| One connection for both directions | 84 | 59 | 54 | no |
| Holding back HTTP/2's window updates | 72 | 79 | 80 | no |

**The noise is as large as most effects.** A build failed once without my noticing, and four runs of one
configuration gave 57, 58, 58 and 70 ms on 30 nodes, and 42 to 61 on 3. So I trusted counts of packets, and of withheld
CPU, more than one p99. The kept changes took a node's packets to and from peers from about 13,800 a second to 6,000.

I expected pacing to be the main gain. It mostly trades waiting in a queue for waiting on a clock. Rounds won over a
fixed beat because they need no timer, and a lone caller never waits. They are not free. Three nodes on one machine, three runs each:

| | Before | With rounds |
| --- | --- | --- |
| One caller's p50, ms | 1.9, 2.0, 1.9 | 1.8, 2.0, 1.5 |
| One hot task, thousand effects/s | 26, 34, 32 | 28, 34, 32 |
| p99 at 6,000 effects/s | 22, 10, 9 | 21, 15, 15 |
| p99 at 24,000 | 72, 48, 59 | 29, 24, 91 |

The lazy follower had helped before there were rounds (73 ms to 66), and not after. It would also have left one
successor behind at every failover.

One connection saved a fifth of the packets between nodes, and I dropped it for safety. Today only the process that
listens at a member's address is sent that member's traffic. With answers on the caller's connection, a former
machine that came back under its successor's name could be sent votes and acknowledgements.

Window updates were a third of the packets to clients, and went away when the Go SDK left HTTP/2.

## The price of disjoint copysets

A lost node's leaderships go to two peers, and its replicas are copied from two, where it was four. Repair also
scatters more. With the planner alone, on 300 nodes in 8 racks, a node's peers (median, 90%, most):

| | New | A rack lost | The rack back |
| --- | --- | --- | --- |
| A ring | 4 | 4, 6, 7 | 6, 11, 14 |
| Disjoint | 2 | 4, 9, 12 | 5, 9, 12 |

Only `init` makes this layout, so a cluster that has grown or been repaired has more peers, and less of the gain. The
new layout failed the test that a returning rack takes back no more than it lost, by 2 moves of 457. So did the old one, for another
rack. Empty nodes now choose groups until they reach the mean, and not one short of it.

## What is left

The tail now follows the worst machine. At 84,000 effects/s on 30 nodes, the p99 was 52, 58 and 84 ms when the most
that a host withheld was 0.28, 0.35 and 0.72 cores. Among 300 there is always such a machine, and not the same one from
minute to minute. Leaders then moved away from load, but not from a node that was merely slow. [slow-nodes.md](slow-nodes.md) goes on from there.

The peak's p99 on 300 nodes was 19 ms before this work and 40 after, on other machines. To see whether rounds were to
blame I ran both builds in turn on a third set. On 30 lightly loaded nodes the old one gave a p50 of 17.6 and 18.5 ms and a p99
of 34 and 54; the new one 18.5 and 19.2, and 43 and 42. So rounds explain about a millisecond of the median, and I put the
rest down to the machines. One caller's p50 there was 15.6 and 16.4 ms before, and 15.6 and 19.3 after.

Allowing a node one move at a time, instead of three, changed neither the time nor the p99 of shrinking.
The generator takes 70 µs an effect on loopback, its audit included, and its profile is flat. I left it alone.

## The highest rate on two earlier sets of machines

Each cell is thousands of effects/s, then each run's p99 in ms, by the method of [first-scale-figures.md](first-scale-figures.md). A had a round trip of 1 ms and commit 5875214; D had
2 ms and c15610c; B is the 300, and C a slower set still.

| Machines | Nodes | Generators | | | | | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | 3 | 1 | 9: 34, 66, 151 | **12: 40, 42, 119** | 15: 42, 63, 71 | 18: 63, 65, 90 | |
| A | 30 | 4 | **72: 45, 46, 47** | 84: 52, 58, 84 | 96: 54, 57, 70 | 108: 63, 70, 78 | |
| B | 300 | 60 | 120: 39 | **162: 46** | 210: 59 | 303: 69, 135 | |
| D | 3 | 1 | 6: 28, 30, 30 | 9: 32, 52, 84 | **12: 39, 43, 48** | 15: 38, 53, 69 | 18: 40, 62, 65 |
| D | 10 | 2, one starved | 6: 51, 59, 61 | 12: 52, 79, 95 | 21: 69, 83, 582 | 30: 105, 125, 1,280 | 39: 113, 171, 815 |
| D | 10 | 2 | 12: 47, 48 | **21: 43, 46, 53** | 30: 47, 52, 67 | | |
| D | 30 | 4 | **18: 34, 37, 46** | 36: 50, 77, 79 | 54: 52, 64, 70 | 72: 70, 79, 80 | 90: 83, 84, 131 |

On D, 30 nodes kept no more within 50 ms than 10 did, though no rate between 18,000 and 36,000 was tried. Their median p99
was 64 to 84 ms from 36,000 to 90,000, and followed the load little. In most of those runs some node's machine was denied half a core or more.
D and A differ in both machines and commit, so these runs cannot tell the two effects apart. On C no rate tried was within 50 ms.

On D a host withheld 2 to 5 cores from one of the 10 nodes' generators, so those nodes ran again with that generator changed. One
of the repeats at 12,000 never started, because its generators were not ready in time. The generator ran late in the runs that gave 1,280 and
815, which therefore failed, and in A's that gave 66.
