# What a node costs, and what thirty cost beyond three

At an equal rate for each node, an effect takes about as many packets and as much CPU on 30 nodes as on 3. What grew with the cluster was forwarding that never ended, and renewals.
The first is cured. The second is not, and an idle node is still far from free.

## The problem

On thirty machines, one cluster of 30 had carried half of what ten clusters of 3 did. At 185 effects a second a node used two thirds of a core, and nobody had counted on what.
The suspects were renewals, chore polls, pings, forwards, scattered replicas and a worker's connection to every leader.
That trial also had a calm p99 of 537 ms, and 2.1 s until every partition served after a rack's loss. [Later runs](where-the-time-goes.md) put most of that down to starved machines and to the generator.

## Method

`bench/nodes.sh` runs any number of nodes with TLS in a network namespace, under `fleet-secure.json` with trips of two steps. Each worker makes 3 effects a second, as in the brief.
Packets, thread wake-ups, system calls and CPU come from the kernel, and their causes from the nodes' metrics, for 10 s. The control is ten clusters of 3 on the same cores.

    TMPDIR=/dev/shm RATE=50 WORKERS=17 WARMUP=45 bench/nodes.sh bin 30
    TMPDIR=/dev/shm RATE=50 WORKERS=17 WARMUP=20 bench/nodes.sh bin 3 10
    TMPDIR=/dev/shm RATE=6 WORKERS=2 WARMUP=35 RACKS=8 bench/nodes.sh bin 100

The runs had 10 or 12 cores of a busy virtual machine. **The counts repeat within a few percent, and the CPU does not:** the same idle node took from 4 to 11% of a core within an hour. All audits were clean.

## The counts

"Before" is 779eb11f with the counters. "After" is the build of 9a5ab732, which also has new rules for rounds and a new judge of health. The run of 100 nodes is of 528205d3, between the two, and at a lower rate, to fit the cores. Each column is one run.

| For an effect | Ten of 3, before | 30, before | Ten of 3, after | 30, after | 100 |
| --- | --: | --: | --: | --: | --: |
| Effects/s for each node | 50 | 50 | 50 | 50 | 6 |
| From workers: steps and reads | 4.2 | 4.2 | 4.4 | 4.4 | 5.3 |
| Renewals | 0.7 | 2.6 | 0.7 | 3.2 | 1.3 |
| Polls | 0.2 | 0.03 | 0.3 | 0.04 | 0.2 |
| Between nodes: entries and their answers | 15.0 | 14.5 | 14.6 | 14.7 | 19.7 |
| Heartbeats and confirmations of reads | 1.7 | 1.5 | 1.6 | 1.5 | 9.4 |
| Forwards and providers' reports | 0.8 | 2.4 | 0.4 | 0.7 | 14.1 |
| Forwarded renewals and polls | 0 | 1.2 | 0 | 0 | 7.9 |
| Pings | 0.1 | 0.5 | 0.1 | 0.2 | 2.5 |
| Bare acknowledgements | 21 | 20 | 21 | 17 | 42 |
| **All packets** | 57 | 55 | **56** | **50** | 101 |
| Dials | 0 | 0.13 | 0 | 0.01 | 0.25 |
| Syncs | 11 | 10 | 10 | 10 | 15 |
| Wake-ups of threads | 127 | 103 | 99 | 100 | 374 |
| System calls | 395 | 366 | 302 | 321 | 1,104 |
| **The nodes' CPU, ms** | 3.8 | 4.9 | **4.4** | **4.8** | 16.4 |
| **An idle node, for each second** | | | | | |
| Packets | 96 | 92 | 99 | 92 | 118 |
| Wake-ups | 1,950 | 1,920 | 1,330 | 1,340 | 1,200 |
| System calls | 5,570 | 5,350 | 3,400 | 3,390 | 3,020 |
| CPU, ms | 56 | 62 | 53 | 54 | 59 |

So 30 nodes take 0.9 times the packets of 3, and 1.1 times the CPU. The goal was 1.5, and the earlier build met it too. On 100 nodes, three fifths of the CPU was what they use when idle.

One more pair, on the code of edc78de1, had six cores, and so 20 effects a second for each node. An effect took 54 packets and 7.9 ms on 30 nodes, and 58 and 7.5 on ten of 3. Those ratios are 0.9 and 1.0.
At that rate the idle cost is nearly half of the CPU on both sides, which draws the ratio towards 1.

- **The control pays for something that the 30 do not.** A node with under 200 waiting streams sends each a keep-alive every 70 ms. Those and their acknowledgements are about 15 of the control's packets. Without them the ratio is 1.2.
- **Renewals are the one cost that still grows.** A worker's 20 attempts lie at 3 leaders, or at 14. It cannot pass about 4 an effect, which is one message for each renewal.
- **Polls and pings were innocent.** Together they were under 3% of the messages on 30 nodes.
- **A third of all packets are bare acknowledgements.** A connection between nodes carries one direction, and a worker has nothing to send after most answers.
- At these rates nothing is shared: each write is its own entry, four messages and three syncs. The same effect takes 19 packets and 0.8 ms at 1,500 a second for each node.

## What changed, and each gain alone

| Change | Commit | Gain |
| --- | --- | --- |
| A worker dials every leader once its requests pay for all | a28cdb6e | On 30 nodes, forwards and reports fell from 2.3 messages an effect to 0.7, forwarded renewals from 0.9 to none, and dials from 0.10 to 0.01. On 30 machines, workers had their connections after 23 s in place of 80. |
| A node's partitions report to a provider's owner on one beat | 0ef6b5bb | Measured only with the row above. By arithmetic, 4 reports share each message, which saves 0.4 an effect at 60 effects/s a node. |
| The control loop checks for a held-up shard, in place of two tickers; keep-alives sleep until one is due | 528205d3, 329867ea | An idle node's wake-ups fell from 2,100 a second to 1,180, and its system calls from 5,300 to 3,000. Its CPU fell by 6 to 23% in pairs, which is within the noise. |
| One connection to a node that shares no group | 2628cb15 | By arithmetic, 90,000 handshakes among 300 nodes in place of 180,000 |
| No bare acknowledgement after a slow answer | 67d35c6f | With 40% of answers slower than 40 ms, a server sent 0.40 for each request in place of 0.65. That is two sockets in a script, and no node. |
| A round of the planner repairs one partition in 200, or six | 1bfe3c07 | A lost rack's 469 copies had all begun within 2 s. They now begin over 16 s. |
| Only a connection that was in use is dialled again | 10fba3dd | 39 nodes that woke had made 21,600 dials in one second, to ask whether their peers were dead. |
| A founder that returns gets the partitions that it began with | 9a5ab732 | See below |
| A peer is near again once its round trip is short | c891664c | One slow dial had made a peer far for good, with up to 19 more connections. Found by reading; not measured. |
| No ping for a call that is answered promptly; links are looked at over several ticks | ba731e2f, 6de776e8 | Not measured alone |

### Why workers never finished dialling

A worker dialled a leader after 10 requests for it in a minute, and closed the connection after a minute with fewer than 3. But requests come by the task, about 25 to one leader, and a worker begins 36 tasks a minute.
So in any minute a third of 30 leaders get none. Those were closed, and the next task there sent its first 10 requests through the home.

A hash spreads tasks evenly, so the worker's total says more of the next minute than a leader's own count does. Once the total is 10 for each node, it dials a leader at first use and closes none, until the total falls to a third of that.
On 300 nodes the brief's workers stay below that, and go on dialling by the task.

### Small sets of peers

`init` already gives each node two peers. A rebuild scatters them, which is what makes it quick and even. The return did not gather them again. With the planner alone, a node's peers (median, 90%, most):

| | A rack lost | The rack back, before | After |
| --- | --- | --- | --- |
| 30 nodes in 10 racks | 4, 11, 12 | 4, 8, 11 | 2, 3, 4 |
| 300 in 8 | 4, 9, 12 | 5, 9, 12 | 2, 2, 4 |

As many replicas move as before. Nodes that join later still get up to 8 peers.

## What lost

### Renewals through the home

In 2e488858 a worker sends all its renewals to its home. Every 200 ms by the agreed clock, each home passes them on, in one message for each leader. These are three turns on a 32-core machine, with 30 nodes at 150 effects/s each.

| For an effect | Straight to leaders | Gathered |
| --- | --- | --- |
| Renewals from workers; between nodes | 2.9; 0.7 | 0.2; 2.0 |
| Packets | 44.8, 44.8 | 38.6, 41.0, 41.5 |
| CPU, µs | 3,107, 3,124 | 3,044, 3,091, 3,236 |
| p99, ms | 37, 32 | 48, 61, 38 |

It saves 8% of the packets and no CPU, since a forwarded renewal costs two nodes what it spares one. It needs a new field for short leases, and gains nothing beyond 60 nodes, where two renewals seldom share a pair.

A third run without it collapsed, and fenced 16,439 healthy attempts. The host had withheld 500 s of CPU, and the generators ran 3 to 5 s late on leases of 5 s.
Two of the gathered runs lost 360 and 400 s and were unharmed, so gathering may spare starved workers. One more pair on 10 full cores showed no difference, with a p99 of 592 and 557 ms.

| Not built | Why |
| --- | --- |
| The home confirms a renewal itself, and a leader asks it only when a lease is about to end | It would send an eighth of the messages. But a worker could then call a provider later than a lease after it was fenced, and the bound on late calls rests on that. |
| One lease for a worker, in place of one for each attempt | The same, unless every leader hears from every home |
| Renew early only along with a renewal to the same leader | By arithmetic, 15% of the renewals and 3% of the packets |
| Answers between nodes on the caller's connection | About a tenth of the packets, and no wait. It needs a new greeting, and [proof of who is at the other end](packets.md). |
| Long silences for all parked polls | Released SDKs take `quiet_ms` for the sign of a crowd, and would delay their chores. |

### Thirty partitions for three nodes

That would let the default cluster grow tenfold. It makes the fleet wait 40% longer after a rack's loss, so the default stays. [The partitions' entry](partitions.md#thirty-for-three-nodes) has the runs.

## Wrong guesses

- I looked for the 2.1 s in the forwarding of calls, whose limit is 2 s. On loopback every partition served within 184 ms on 30 nodes, and 373 ms on 100 with full cores. The prober reports its slowest read until after the rack's return, so that need not have been the loss.
- I expected the tickers' wake-ups to be most of an idle node's CPU. They were cheap ones. A loop's tick finds nothing in the caches, and wakes Go's monitor.
- I first paced the moves of a returning rack too. Its nodes then chose their groups one after another, and one had 21 peers.

## What is left

The floor is a request, its answer and their acknowledgement, and four messages between nodes for each write. On 30 nodes at 50 effects/s each:

| | Packets for an effect | What would remove it |
| --- | --: | --- |
| The floor: 4.4 requests, of which 3.7 are writes | 28 | Only sharing, which comes with load |
| Renewals, at 3 packets each | 9 | Longer leases |
| Acknowledgements between nodes | 9 | One connection for both directions |
| Heartbeats and confirmations of reads | 1.5 | |
| Providers' reports, pings, polls and keep-alives | 2 | |
| The ledger | 50 | |

An idle node's two loops still tick 100 times a second. That takes 4 to 6% of a core here, so 300 nodes need about 15 cores before any work. Slower ticks would help only a node with no load, since suspicion needs them from 20 requests a second.

Near its limit, a node of the 30 sends each answer in a packet of its own, and one of 3 does not. A request that takes over 40 ms also costs an acknowledgement, and one of over 70 ms a keep-alive.
Only fewer connections would change that, as through a relay on each host of workers. [That has since been built](relay.md).

A new worker sends through its home for its first 20 s, so forwards double after a rack's loss. Dialling sooner would trade those for a rush of handshakes, and was not tried.
