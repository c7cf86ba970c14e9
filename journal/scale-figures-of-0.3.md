# Scale on separate machines, shortly before 0.3.0

| Goal | Measured | |
| --- | --- | --- |
| 2,000 workers on 30 or 300 nodes lose a rack, and no healthy attempt is fenced | None was, in any run | met |
| Their calm p99 is within twice the floor's | 1.5 times on 300 nodes; 1.3 to 2.8 times on 30 | met on 300, and on one set of 30 |
| After the loss it is within 1.5 times the calm figure, and the p99.9 within 300 ms | 2.7 to 3 times on 300 nodes; 0.9 to 1.6 times on 30 | met on one set of 30 |
| Every partition serves within 200 ms | 442 and 471 ms on 300 nodes; 213 to 694 ms on 30 | missed |
| On 30 nodes they carry half of the floor's rate within a p99 of 50 ms | Neither kept within 50 ms on these machines | not shown |
| 40,000 workers reconnect at once, and none is fenced | Thousands are | missed |

Every audit of the figures below was clean. Waits are new work's ledger wait in ms, from [merged histograms](../docs/wayfarer.md#several-generators).
[The journal](relays-and-successions.md) has every run, those that failed too.

## Method

Nodes ran on virtual machines of 4 cores, with TLS, 3 replicas and 4 partitions a node, in 8 racks. For 300 nodes, 100 machines held three each. In smaller
clusters a node had a machine to itself, and was held to 2 of its cores. The generators had 12 further machines, or 20 for 300 nodes.

The network is a tunnel in user space, with a round trip of at least 4 ms. It takes about as much CPU as the nodes do. Hosts also withhold CPU from their guests,
at times a whole core. So these figures understate real hardware, and depend much on the machines. Of 100, set A is about the 30 that had lost the least CPU,
and set B the next 30. The worst machine was replaced before the runs on 300 nodes.

The *floor* is a small program that passes the ledger's messages through homes and syncs a log, with no rules, renewals, reads or TLS. It ran on the same machines,
in turn. Its figure is the median generator's. The nodes were of a build shortly before 0.3.0.

    wayfarer run W.json --addr ADDR,... --seed N --shard I/N --start-at TIME --report I.json
    wayfarer merge *.json

## A fleet loses a rack

`fleet-secure.json` has 2,000 workers, 6,000 effects/s and 41,000 live attempts. As a rack is lost, about 830 workers fall silent with 5,000 claims, and are replaced 5 s later.
On 30 nodes the run was cut to 110 s. A frozen rack's processes were stopped with SIGSTOP. For a power loss its machines were cut off, and then lost their unsynced writes.
"Before" and "after" are 30 s each. Each row is one run.

| Nodes | Loss | p50 | Floor's p99 | p99 before | p99 after | p99.9 after | Every partition served | 99% of orphans resolved, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 300 | frozen | 34 | 52 | 78 | 212 | 375 | 442 | 12 |
| 300 | power | 31 | 52 | 78 | 232 | 494 | 471 | 12 |
| 30, set A | frozen | 26 | 59 | 79 | 75 | 217 | 213 | 8 |
| 30, set A | power | 29 | 59 | 81 | 99 | 223 | 295 | 8 |
| 30, set B | frozen | 30 | 45 | 126 | 190 | 336 | 694 | 12 |
| 30, set B | power | 31 | 45 | 127 | 201 | 340 | 411 | 9 |

On 300 nodes the median node took 367 MiB. Three nodes on these machines are too few for this fleet: after the loss its p99 was 5 to 7 s.

## Homes, or straight to leaders

An SDK [forwards through a home](home-node.md), and dials a leader when that pays. The other two columns are builds that always or never dial. Cells give the p99
before and after a rack freezes, in runs of 110 s. Those on 300 nodes still had the worst machine.

| Nodes | The SDK's choice | Always direct | Always home |
| --- | --- | --- | --- |
| 3 | 176, 6,816 | 209, 4,981 | 203, 4,915 |
| 30, set A | 79, 75 | 47, 114 | 88, 118 |
| 300 | 144, 251 | Waits of 6 s after the loss, until the generators ran out of files | 116, 254 |

## The rate

`throughput.json` from 2,000 new workers on set B, for 20 s. Cells give the p50 and the p99. Here the floor's workers go straight to leaders.

| Effects/s | 6,000 | 12,000 | 18,000 | 24,000 | 60,000 |
| --- | --- | --- | --- | --- | --- |
| The floor | 15, 58 | 18, 67 | 22, 86 | 22, 74 | 26, 88 |
| The ledger | 31, 100 | 41, 126 | 43, 190 | 40, 126 | not run |

A few batching clients get far more from the same nodes. The [first release](first-scale-figures.md) carried 90,000 effects/s within 50 ms on 30 nodes, and 162,000 on 300.
That page also has its figures for an idle node, a slow node, and growing and shrinking. They have not been repeated.

## 40,000 workers

`wayfarer-peak.json` from workers of about one attempt each, on leases of 5 s. At 75 s all their connections were reset.

| Nodes | Calm p50 | Healthy attempts fenced by the reset | Waits are normal after | Most memory of a node |
| --- | --- | --- | --- | --- |
| 6 | over 100; the floor's is 27 | 47,683 | about a minute | 1,447 MiB |
| 300 | 34 | 6,796 | 11 s | 659 MiB |

On 300 nodes six generators ran late, so some of that is theirs. The six nodes took 21 s to connect the fleet while idle, and under load each made about 80 TLS
handshakes a second. A worker that cannot connect within its lease is fenced, and its step is retried. So give a fleet of this size more nodes, longer leases, or fewer and larger processes.
