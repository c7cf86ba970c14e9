# From a handful of nodes to 300

The figures are in [first-scale-figures.md](first-scale-figures.md).

## Greetings and pings

Reading the code before the first large run showed two costs that grew with the cluster. Before `init` every
node greeted every other: 90,000 TLS connections at 300. And a node pinged a peer ten times a second for two
seconds after any forward. Neither was measured in its old form. Now a node in a crowd surveys the others only
while it is asked for `init` or `status`, and a stranger is pinged only while a call is out or it is silent.

My first version surveyed on demand at any size. A scenario that calls `init` once, with two founders cut off,
then never ended. Groups of up to 16 now survey all the time, as before.

The price of fewer pings: a forwarder finds out afresh that a stranger is silent. With a frozen rack on 300
nodes, reads through a random node had a p99 of 230 ms. The Go SDK's writes go straight to leaders.

## Sharing a run between generators

Shards could share tasks and providers, which needs a provider service and one audit of all histories, or have
nothing in common. I built only the second: each audit is complete, and a report is all that travels. It makes
hot tasks cooler and provider pools smaller than in one process.

With an operator's fault the generator does not know the moment, so "first answer after the event" could come
from just before the fault. It reports the longest gap between two answers of a partition instead.

## A rack that returns

On the real 300, losing a rack left 4 to 10 Raft peers a node, but its return left up to 24. Groups chose the
emptiest node, so each empty node collected groups from all over the ring. With the planner alone, 300 nodes in 8 racks:

| | Replicas moved back (457 had left) | Peers: median, 90%, most |
| --- | --- | --- |
| Groups choose the emptiest node | 672 | 8, 16, 20 |
| Groups choose the nearest node | 713 | 8, 13, 19 |
| Empty nodes choose the nearest groups (kept) | 456 | 6, 11, 14 |

The last was worse with 30 nodes in 3 racks (155 moves against 121), where the repair had crowded two racks, so
it waits until no group is crowded. It has run on 12 separate machines, not on 300.

## Throughput did not scale as hoped

I expected the 3-node rate per node to hold. It fell from 4,600 effects/s to 400 at 300 nodes, because batches
vanish and every packet crosses a tunnel on the node's own cores. On 30 nodes the rate within 50 ms was about
30,000, and 301,000 on 300 had a p99 of 123 ms. [packets.md](packets.md) goes on from there.

A second set of machines gave twice the waits, and I suspected the newer build. The older build was as slow there.

## Smaller things

A cluster of 5 nodes in 3 racks moves a few replicas right after `init`, because the first layout is uneven. My
test that a restart moves no data tripped over that, and uses 6 nodes.

Stopping nodes now say so in their envelopes, so that they do not wait on each other: three stop in 0.14 s.

Under `hot-neighbours.json` on 3 nodes, one node went down to leading 1 of the 12 partitions within 9 s, and stayed there.

The figures in [first-scale-figures.md](first-scale-figures.md) are of c71b71a on machines A, and of 2e0e3a9 on B and C.

## A lost rack, simulated

    go test ./internal/rigs/sim -run LostRack -v -nodes 1000    # 3 minutes

One of 8 racks is cut off, with the directory's leader in it. Partitions are nearly empty and the simulator charges
nothing for CPU, so this times the coordination. Copying adds to it, at about 24 MiB/s a node. Traffic is sent plus received.

| Nodes | Idle: median node | Idle: directory's leader | Repair, after the grace period | Directory's versions | Its new leader meanwhile |
| --- | --- | --- | --- | --- | --- |
| 24 | 82 envelopes/s | 97/s, 8 KiB/s | 3.2 s | 17 | 243/s, 22 KiB/s |
| 100 | 82 | 143/s, 10 KiB/s | 3.5 s | 20 | 337/s, 54 KiB/s |
| 1,000 | 82 | 768/s, 40 KiB/s | 3.8 s | 28 | 1,192/s, 785 KiB/s |

On a real core, planning for 1,000 nodes holds the directory leader's loop for at most 9 ms a round when a rack is
lost, and 7 ms when it returns. For 300 it is under 3 ms (`go test ./internal/server/directory -run '^$' -bench Plan`).
