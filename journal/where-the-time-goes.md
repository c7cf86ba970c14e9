# Where the time goes at full size

The brief's fleet runs on 300 nodes. With a [relay](relay.md) on each of the workers' machines, its wait in calm is level with the floor's, at the median and at the p99. After a rack's loss the p99 is 2.5 times the floor's in calm.
The nodes mostly wait for the network. [The fifth table](#the-fifth-table-at-fdfc419f) is the current one.
Without relays each write takes a third hop, which set the median in the first two.

## The question for many machines

The brief has 300 nodes, 2,000 workers and 6,000 effects a second, and loses one rack of eight. No build since 0.3.0 had carried that load.
On one machine of 32 cores, [300 idle nodes take 19 cores](more-nodes.md#through-a-racks-loss), so their waits say nothing.

With two cores for each node, how far is each phase from the least that the machines allow? Do the nodes compute, send, sync or wait, and why are the last ones last?
At what load does the cluster shed work, and what does a very busy task do to its neighbours?

## Method

There were 100 virtual machines of seven cores (AMD EPYC), each with three nodes pinned to two cores apiece. Twenty more, of six cores, held 100 workers each. The nodes had TLS and default settings.
The network is a tunnel in user space, with a round trip of 2.4 ms, so a packet costs more than on real hardware. Hosts withhold CPU from some guests, at times half of it. Each table is one run.

The load is `fleet-secure.json`, for 285 s. At 90 s, 39 nodes on 13 machines are frozen for 150 s, which outlasts the two minutes after which their replicas are rebuilt. In the same moment about 820 workers fall silent.

`bench/machines.sh` runs all this. Its sampler reads `/proc` and the nodes' metrics each second, and times UDP round trips between the machines. `bench/machines/table.py` makes the figures, and `causes.py` divides the CPU profiles of 25 nodes.
The phases' times come from the nodes' logs. The machines' clocks differed by up to 94 ms, and are corrected by those round trips.

The *floor* is a small program that passes the ledger's messages and syncs a log, with no rules, renewals, reads or TLS. It ran on the same machines, three times for 5 s, at 6,000 effects a second, with four writes in each.
The fleet's effects make 3.5 on average: Begin, Claim, a Mark for half of them, and a Commit that carries the Finish. So the floor's median is about an eighth too high.

## The first table, at 779eb11f

The run carried 6,026 effects a second, with 41,218 live attempts. The audit of 1.6 million effects was clean, and no healthy attempt was fenced.
The generators were not the limit: each used under one core of six, and 99% of trips began within 2.5 ms of their time.
They did collect garbage about every 30 s, for 0.1 to 0.5 s, which may add to the p99.9.

| Phase | The limit, and how it was counted | Half | 90% | The last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Start: 300 nodes listen | 0.3 s, as on one quiet machine | 0.3 s | 0.9 s | 3.4 s | Slower machines, whose hosts withheld most of their cores |
| Founding: 1,201 groups have leaders | 1.1 s, as for 4 nodes | 19.6 s | 19.7 s | 20.3 s | All waited for one machine. Our script gave `--join` all 300 addresses, where the manual advises three. Each node greeted them all ten times a second, and that machine's packets were over 2 s late for 18 s. |
| Workers connect, by generator | 0.1 s: 100 handshakes of four round trips, three at a time | 0.7 s | 1.5 s | 1.6 s | Not traced. This includes the generator's own start. |
| Workers dial leaders | None: it should end | | | Never | Workers made about 450 new connections a second to the end. Each 100 had 420 sockets at first, and 3,700 at last. |
| Failover: 162 partitions have new leaders | 0.09 s: 80 ms of silence, and two round trips with syncs | 0.22 s | 0.34 s | 0.47 s | The successor's machine was starved of 1.8 cores. Suspicion took 0.10, 0.18 and 0.26 s. The votes then met full links: 1% of round trips took 290 ms in that second. |
| 5,066 orphaned claims are resolved | 6 s: a lease of 5 s less a third on average, and a check of 2 s | 6.4 s | 7.4 s | 9.4 s for 99% | More work: a lookup provider's claim waits out late calls. One was parked, since no check could decide it. |
| Rebuild: 469 replicas, from the 120th second | Under 0.1 s: a few MB for each node | 2 s | 2 s | 4.8 s | All copies began together. The last went to machines that were starved of up to 1.5 cores. |
| Return: 467 replicas are back | The same | 4.5 s | 6.5 s | 9.6 s | A starved machine again. The returning rack takes all the copies. |
| Return: 300 leaders have moved | Paced on purpose | 10.6 s | 11.5 s | 16.2 s | A slow machine handed its leaders on again. |

| New work's wait, ms | p50 | p99 | p99.9 | The worst second's p99 |
| --- | --- | --- | --- | --- |
| The floor, straight to leaders | 19 | 39 to 56 | | |
| The floor, through homes | 28 | 67 to 235 | | |
| The 30 s before the loss | 32 | **186** | 365 | 276 |
| Those 45 seconds of the run in which 99% of round trips took under 12 ms | 32 | 80 | 127 | |
| The 30 s after the loss | 36 | **305** | 549 | 573 |
| The rebuild's 30 s | 33 | 133 | 930 | **1,130** |
| The 30 s after the return | 33 | 110 | 219 | 227 |

A typical write takes 9.8 ms. That is a Commit's mean of 7.4 ms at the first node that it reaches, and a round trip from the worker.

| A write's time | ms | How we know |
| --- | --- | --- |
| Worker to home and back | 2.4 | UDP round trips |
| Home to leader and back | 2.4 | The same. Each worker had connections to only 2 to 5% of the nodes. |
| Leader to follower and back | 2.4 | The same |
| The follower's sync | 0.9 | `log_sync_seconds` |
| Wake-ups, the rules, and the slow machines' share of the mean | 1.7 | The rest |

| A node, of its two cores | Calm: median, 90% | After the loss | In the rebuild | After the return |
| --- | --- | --- | --- | --- |
| Computing, in user code | 9%, 12% | 10%, 12% | 10%, 13% | 12%, 14% |
| In the kernel: sending, receiving, sleeping and waking | 7%, 8% | 8%, 8% | 8%, 9% | 8%, 10% |
| Waiting for requests and for peers | 83%, 80% | 83%, 79% | 82%, 78% | 81%, 76% |
| Meanwhile, the time that a sync is out | 16%, 29% | 17%, 29% | 18%, 27% | 18%, 29% |
| Meanwhile, threads that wait for a core | 0.17, 0.27 | 0.19, 0.29 | 0.21, 0.28 | 0.23, 0.36 |
| Apart: the tunnel's cores, on a machine of three nodes | 0.38, 0.42 | 0.42, 0.49 | 0.42, 0.49 | 0.42, 0.49 |
| Apart: that machine's other kernel work, for packets and its virtual disk | 0.57 on average | | | |
| Apart: the cores that its host withheld (and the most) | 0.16, 1.1 (4.1) | 0.16, 1.0 (3.5) | 0.16, 0.9 (2.8) | 0.20, 1.0 (2.2) |

An effect costs the nodes 16.7 ms of CPU, since each carries only 20 a second and nothing shares a packet or a sync. An idle node uses 0.11 of a core, and has 1,150 MiB resident.

| A node's CPU, by cause | Calm | At 80,000 effects/s |
| --- | --- | --- |
| Sleeping and waking | 25% | 9% |
| Decoding, routing and Raft | 21% | 24% |
| The disk | 12% | 8% |
| Timers and meters, which walk all peers | 11% | 6% |
| Sending | 10% | 10% |
| Receiving | 8% | 7% |
| Judging, which is the ledger's own work | 4% | 7% |
| TLS handshakes | 1% | 11% |
| The sampler's scrapes, and the rest | 9% | 18% |

### What it says

- **The tail is a few slow machines.** Three to five of the 100 lost one to three cores to their hosts, and their round trips took 15 to 170 ms. They handed their leaders away, and were given them back after 5 or 20 s.
  There were 282 elections in the first 90 s. One such machine led 12 partitions, then none, and took 16 in the failover. Another lost 1.5 cores throughout, and never gave up a leader.
- **The worst second was in the rebuild.** All 469 copies, 1.9 GB in all, began within two seconds. Healthy machines took that easily. But one that had lost half its cores got six, and still led 14 partitions.
  I first blamed 421 suspicions in those seconds. Of them 405 were of frozen nodes, by their new neighbours.
- At the return, the 39 nodes opened 21,600 connections in one second, about two to every other node.
- **The median is a matter of hops.** The ledger is within 15% of the floor that goes through homes. Only a direct way to the leader can gain more.
- The p99 after the loss is 1.6 times that before it, which meets the goal of two. It would miss it against the 80 ms of quiet seconds.

### Past the brief

These ran on the same cluster, from 2,000 new workers. All audits were clean, and no healthy attempt was fenced.

| Load | Carried | p50, p99, ms | A node's cores | Round trip: p50, p99 | The generators' p99 lateness |
| --- | --- | --- | --- | --- | --- |
| `hot-neighbours.json`: 20 tasks at 1,500 effects/s each, and 6,000 of trips | 36,000 | 35, 81; the trips 35, 115 | 0.35; the busiest 1.1 | 2.3, 11 | 1.4 |
| `throughput.json` at 20,000 | 19,900 | 44, 168 | 0.49 | 2.9, 19 | 1.4 |
| At 40,000 | 39,500 | 71, 202 | 0.63 | 4.8, 22 | 4.5 |
| At 80,000 | 73,500 | 234, 639 | 0.77 | 13, 48 | 77 |
| At 160,000 | 108,000 | 770, 3,228 | 0.81 | 29, 96 | 281 |
| At 20,000 again | 79,000 | 733, 4,653 | 0.74 | 14, 156 | 143 |

**Nothing was shed.** The queue was in the network, where no node sees it. And overload made more work: each busy worker dialled every leader, up to 17,000 sockets for 100 workers, and slow attempts sent 36,000 renewals a second.
Waits stayed over a second for 8 s after the load had fallen.

From 80,000 on, 14 of the 20 generators ran late, so those rows are not the ledger's alone. That was partly `wayfarer`'s fault.
It divided a machine's memory among all the run's generators, even those on other machines, and so collected its garbage every 2 s.

## The question for thirty machines

Does one cluster of 30 carry what ten clusters of 3 do on the same machines, and what does it spend that they do not? How does the fleet on 30 compare with the floor, through a rack's loss and return?
One machine cannot say, since 30 nodes of two cores need 60, and share one disk there. We use 30 machines of three cores, and 20 of six for the generators.

### At 08fa13b4

One run of each, on quieter hosts. All audits were clean, no healthy attempt was fenced, and 99% of trips began within 5 ms of their time.
The load is `throughput.json` from 2,000 workers, in steps of 10 s. A cell has the p50 and the p99 of all generators together, in ms.

| Effects/s offered | Ten of 3 | One of 30 | The floor on 30 | Node's CPU for an effect, µs | Packets/s from a machine |
| --: | --- | --- | --- | --- | --- |
| 18,000 | 23, 47 | 26, 61 | | 1,157; 1,178 | 6,000; 6,200 |
| 45,000 | 33, 77 | 43, 114 | 23, 36 | 560; 538 | |
| 67,500 | 40, 94 | 70, 224 | | 383; 393 | |
| 90,000 | 54, 165 | 138, 561; carried 85,000 | 33, 75 | 316; 340 | 14,900; 17,800 |
| 126,000 | 80, 217; carried 122,000 | 307, 6,390; carried 107,000 and shed | | 259; 290 | 17,500; 28,400 |

An earlier trial of 0.8.0 on 30 machines had collapsed at 90,000, with generators that ran late. They had the fault in their garbage collection, so that may have been its cause.

**The nodes do the same work in both, and the network does not.** A node of the 30 has 2,200 connections and not 300, so fewer answers share a packet.
The tunnel and the kernel take 1.1 of a machine's three cores, and are not kept off the node's two. At 90,000 the node's threads waited for a core for 1.6 s of each second, against 1.2. That is why a node sheds work while it seems to use one core.

| The fleet on 30 nodes, of which 4 are frozen for 30 s | p50 | p99 |
| --- | --- | --- |
| The floor, with three writes and with four | 11; 15 | 14 to 20; 19 to 22 |
| The 30 s before | 22 | 45 |
| The last of those seconds, when most workers had dialled their leaders | 17 | 36 |
| The 30 s after the loss | 28 | 79 |
| The 25 s after the return | 23 | 62 |

All partitions had leaders after 0.17 s, and 99% of the orphans were resolved in 8.4 s. No leader moved in the 90 s before the loss.
Workers took 80 s to dial 90% of their sockets. Renewals were the commonest call, at 14,600 a second beside 17,000 writes.

## The question for the hard cases

A frozen node's kernel still acknowledges packets. What happens when a rack's packets vanish? What of a loss at four times the peak, or of 40,000 workers that reconnect at once?
And does one of 30 gain on ten of 3 once the tunnel has a further core? Each needs more than 32 cores. We use 30 machines of four cores, and 20 generators.

### At 1662595f

These hosts were noisy. They withheld 0.3 to 0.5 of a core from the median machine and over 2 from the worst, so the figures cannot be compared with those above. One run of each.
No audit found a violation, and no healthy attempt was fenced. In the run with the cut, our script's time limit ended two of the 20 generators before their audits, each with one retry still live.

| Effects/s offered | Ten of 3 | One of 30 | The floor on 30 |
| --: | --- | --- | --- |
| 18,000 | 28, 143 | 39, 175 | |
| 45,000 | 37, 191 | 58, 287 | 36, 175 |
| 67,500 | 44, 319 | 90, 532 | |
| 90,000 | 56, 332 | 155, 639; carried 87,000 | 44, 334 |
| 126,000 | 97, 496; carried 124,000 | 261, 1,262; carried 115,000 | |

I expected a further core for the tunnel to close the gap between the medians. It did not.

| The fleet on 30 nodes; the floor had 21, 99 | Before: p50, p99 | After | New leaders: half, the last | Orphans: half, 99% |
| --- | --- | --- | --- | --- |
| Four nodes' packets vanish | 34, 169 | 45, 465 | Probes had answers within 0.49 s | 9.5 s, 12.4 s |
| Four times the peak: 165,000 live attempts, 20,234 orphans, four nodes frozen | 58, 416 | 110, 692 | 0.18 s, 0.42 s | 8.7 s, 12.0 s |

- **One starved node delays every orphan.** When handshakes queue at one node, leases are prolonged in the whole cluster. That happened just before both losses, and the median orphan waited 2 to 3 s longer than its usual 6.4 s.
- **The p99 after the cut was one machine's,** whose round trips took 15 to 25 ms for those 30 s.
- Workers now have their leaders' connections after 23 s, where they took 80. Forwards in calm fell from 19,700 messages a second to 7,500. Renewals are as many calls as all writes.
- **40,000 workers never connected.** The nodes were nearly idle, and the fault was [the generator's](fleet-generator.md). So the question of their reconnecting is still open.

## The question for the last run on thirty

Do the goals for thirty nodes hold, with both arrangements run three times in turn, and with five calm minutes before the loss? And can 40,000 workers reconnect? The machines are as at first, with five cores for each generator.

### At a8a44d76

The hosts were noisy again: about six of the 30 machines lost half their cores or more. All nine audits were clean, and no healthy attempt was fenced.
The generators had idle cores, but lost some to their hosts too. 99% of trips began within 37 ms of their time.

| Three runs of each, in turn | Ten of 3 | One of 30 | The goal |
| --- | --- | --- | --- |
| The most that was carried, effects/s | 155,000; 143,000; 156,000 | 96,000; 93,000; 98,000 | 80%. **Missed,** at 62 to 65%. |
| Carried at 162,000 offered | The same | 95,000; 78,000; 94,000 | 90% of its most. **Missed once,** at 84%. |
| p99 at 45,000, of the median cluster | 174; 283; 220 | 272; 754; 311 | Twice. Missed once. |
| At 67,500 | 245; 307; 229 | 401; 799; 502 | Missed twice |
| At 90,000 | 213; 243; 193 | 938; 1,876; 963 | Missed |

The earlier runs had shown 88% and 93%, but they stopped at 126,000, which is under the limit of the ten.

| The fleet on 30 nodes | p50 | p99 |
| --- | --- | --- |
| The floor, three times | 24 to 29 | 98; 243; 181 |
| Five calm minutes | 32 | 233 |
| The 30 s after the loss | 51 | 420 |
| The 25 s after the return | 36 | 303 |

That is 1.3, 2.3 and 1.7 times the floor's middle run. On the quiet hosts it had been 2.2, 3.9 and 3.1 times. So the goal of twice is **missed**.
Every partition had a leader after 0.26 s, and no probe took over 0.46 s. In the five calm minutes, 33 of the 120 partitions changed their leader, 113 times in all, against a goal of 2%.
Each of the 28 verdicts of sickness fell on a machine that had just lost 0.7 to 2 cores. So the moves were for a cause, but a machine that stays starved is tried again after 5, 20 and 80 s.

With the generator mended, 40,000 workers connected in 4 s, and had all their connections reset twice. The p99 reached 3 s and was back after 3 s. The median wait in calm was about 70 ms, since such light workers send everything through homes.
When 1,500 claims were orphaned at the second reset, 99% took 18 s.

## The question for the second table

What have the changes since the first table gained at full size? The machines and the load are as they were, but `--join` names three nodes.

## The second table, at 9914d767

**These hosts were far busier.** They withheld 1.2 of the median machine's seven cores, where it had been 0.16, and over 3.6 from a tenth of them. The floor's p99 rose from 52 ms to 134.
So compare the ratios and the counts, and not the waits. This build lacks the last changes to a write's path (fd21c24d and bf167c1f).

The run carried 5,997 effects a second, with 41,158 live attempts. The audit of 1.6 million effects was clean, and no healthy attempt was fenced.
Each generator used at most one core of six, and none collected garbage after the warm-up. 99% of trips began within 7 ms of their time, and within 29 ms after the return.

| Phase | The limit, as above | Half | 90% | The last | The first table's last | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Start: 300 nodes listen | 0.3 s | 0.2 s | 0.6 s | 2.2 s | 3.4 s | One slow machine. Its three nodes missed `init` and joined just after, so there were 1,188 partitions. |
| Founding: 1,189 groups have leaders | 1.1 s | 2.1 s | 2.2 s | 2.6 s | 20.3 s | A starved machine. The gain is the short `--join` list's. |
| Workers connect | 0.1 s | 0.8 s | 1.1 s | 1.2 s | 1.6 s | Not traced |
| Workers dial leaders | | | | Never | Never | Unchanged: from 420 sockets for 100 workers to 3,600 |
| Failover: 165 partitions | 0.09 s | 0.27 s | 0.62 s | 1.81 s | 0.47 s | The last five fell to one machine that had lost 4.7 cores, and took two or three elections. |
| 5,057 orphaned claims | 6 s | 6.5 s | 7.6 s | 11.2 s for 99% | 9.4 s | Not traced. Three steps were parked. |
| Rebuild: 466 replicas | Now paced, to 16 s | 10 s | 18 s | 20 s | 4.8 s | They were last in the order. |
| Return: 447 replicas are back | Under 0.1 s | 4.2 s | 7.5 s | 11.6 s | 9.6 s | Machines that had lost 2 to 4.6 cores |
| Return: 283 leaders have moved | Paced | 12.9 s | 18.5 s | 45 s | 16.2 s | A starved machine was given leaders again after its rest. |

| New work's wait, ms | p50 | p99 | p99.9 | The worst second's p99 | The p99 over the floor's | That in the first table |
| --- | --- | --- | --- | --- | --- | --- |
| The floor, straight to leaders | 23 to 26 | 132 to 136 | | | | |
| The floor, through homes | 36 | 165 to 224 | | | | |
| The 30 s before the loss | 58 | **322** | 561 | 606 | 2.4 | 3.6 |
| The 30 s after the loss | 69 | **672** | 3,637 | 3,981 | 5.0 | 5.9 |
| The rebuild's 30 s | 51 | 281 | 459 | 399 | 2.1 | 2.6 |
| The 30 s after the return | 44 | 635 | 2,015 | 2,179 | **4.7** | 2.1 |

The p99 after the loss is 2.1 times that before it, so this run **misses** the goal of two. Its worst second came 28 s after the loss, when a probe waited 4.1 s. Three nodes called themselves sick for `packet_loss` as it began, and dozens of leaders moved. It was not traced further, and neither was the worse return.

A Commit took 15.6 ms on average at its first node, where it had taken 7.4. A round trip's median was 4.4 ms, its p99 60 ms, and a sync's mean 1.8 ms. All three had about doubled.

| A node, of its two cores | Calm: median, 90% | After the loss | In the rebuild | After the return |
| --- | --- | --- | --- | --- |
| Computing, in user code | 9%, 11% | 9%, 12% | 10%, 13% | 10%, 13% |
| In the kernel | 7%, 9% | 7%, 9% | 9%, 12% | 8%, 11% |
| Waiting for requests and for peers | 84%, 80% | 84%, 79% | 81%, 76% | 81%, 76% |
| Meanwhile, the time that a sync is out | 26%, 60% | 27%, 63% | 24%, 57% | 23%, 69% |
| Meanwhile, threads that wait for a core | 0.27, 0.63 | 0.26, 0.62 | 0.32, 0.84 | 0.28, 0.65 |
| Apart: the tunnel's cores | 0.33, 0.38 | 0.35, 0.41 | 0.34, 0.42 | 0.34, 0.42 |
| Apart: the cores that its host withheld | 1.2, 3.6 | 1.2, 3.4 | 0.9, 3.1 | 0.8, 2.6 |

| Counts | First | Second |
| --- | --- | --- |
| An idle node's cores | 0.11 | 0.07 |
| The nodes' CPU for an effect, ms | 16.7 | 16.3 |
| Of that, sleeping and waking; timers and meters | 25%; 11% | 21%; 16% |
| Connections that nodes opened in the return's first second | 22,450 | 14,400 |
| TCP segments that a machine sent again, a second, in calm | 0.1 | **282** |
| Elections in the first 90 s | 282 | 341 |

The segments that were sent again are probably needless: nodes now resend after 20 ms, and over 1% of these round trips took longer than that. They may also explain those verdicts of packet loss. No run has separated this, and the shorter timeout has since been taken out.

### Past the brief, again

The same steps of `throughput.json` **failed**. At 160,000 offered, the workers of nine generators used up their 20,000 files, and those runs ended with no audit. Five more ran late. The eleven audits were clean.
Up to there the p50 and p99 were 76, 313 at 20,000; 126, 635 at 40,000; and 291, 1,303 at 80,000. The nodes took about 100,000 commits a second at most, used 0.73 of a core, and shed almost nothing.
Renewals rose to 82,000 a second. So the hard case stands: when 300 nodes are overloaded, their workers add dials and renewals, and the nodes do not see the queue.

## The third table, with relays, at 45d114e1

The largest row of the first two tables was the hop through a home, so we built a [relay](relay.md), whose entry has the question for this run. The workers' machines now have eight cores, and the rack is lost at 60 s.
The hosts withheld 0.8 of the median machine's seven cores, and 3.2 from a tenth of them. The relays, the floor, and direct workers on the build before (7c35ee61) ran in that order on the same machines, once each.

With relays the run carried 5,932 effects a second, with 40,803 live attempts. The audit of 1.4 million effects was clean, and no healthy attempt was fenced.
A generator and its relay took half a core each, and 99% of trips began within 7 ms of their time. The longest trips take a minute, so the load was 9% under its peak in the 30 s before the loss.

| Phase | The limit, as in the first table | Half | 90% | The last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Start: 300 nodes listen | 0.3 s | 0.2 s | 0.6 s | 1.7 s | One slow machine |
| Founding: 1,201 groups have leaders | 1.1 s | 0.6 s | 0.8 s | 1.3 s | A machine that had lost 3.9 cores |
| Workers connect | 0.1 s | 0.7 s | 0.7 s | 0.7 s | No tail. This includes the generator's own start. |
| Relays dial leaders | None: it should end | | | It ends | Each has about 300 connections to nodes, and new workers need none. |
| Failover: 154 partitions | 0.09 s | 0.21 s | 0.34 s | 0.47 s | The successor suspected at 0.19 s and led at 0.46, on a machine that was not starved. The vote was not traced. |
| 5,052 orphaned claims | 6 s | 6.5 s | 7.4 s | 8.3 s for 99% | Not traced. Two steps were parked. |
| Rebuild: 471 replicas, from the 120th second | Paced, to 16 s | 11 s | 18 s | 21 s | They were last in the order. |
| Return: 468 replicas are back | Under 0.1 s | 4.9 s | 7.8 s | 10.1 s | Four of the last five went to a machine that had lost 3.4 cores. |
| Return: 274 leaders have moved | Paced | 11.4 s | 14.5 s | 24.4 s | Four of the last five went to a machine that had been sick earlier. |

| New work's wait, ms: p50, p99, p99.9 | Relays | Direct workers | The relays' p99 over the floor's |
| --- | --- | --- | --- |
| The floor, three times: straight to leaders, and through homes | 22 to 24; 113 to 136 | 39 to 43; 158 to 177 | |
| The 30 s before the loss | 29, **206**, 332 | 47, 272, 514 | 1.7 |
| The 30 s after it | 38, **232**, 438 | 48, 389, 844 | 2.0 |
| The rebuild's 30 s | 31, 181, 315 | Not run | 1.5 |
| The 30 s after the return | 29, 127, 197 | 42, 303, 582, with no rebuild before it | 1.1 |

The p99 after the loss is 1.1 times that before it, and 1.4 times for direct workers. Both meet the goal of two.
An earlier run with the first relay **missed** it, with 193 and 473 ms. There two starved machines were the only replicas left of some partitions, and one generator had lost four of its six cores. Its median was 37 ms, and the floor's 35.

| A node, of its two cores | Calm: median, 90% | After the loss | In the rebuild | After the return |
| --- | --- | --- | --- | --- |
| Computing, in user code | 7%, 9% | 8%, 10% | 9%, 12% | 8%, 11% |
| In the kernel: sending, receiving, sleeping and waking | 6%, 7% | 6%, 8% | 7%, 9% | 6%, 9% |
| Waiting for requests and for peers | 87%, 83% | 87%, 82% | 84%, 79% | 86%, 80% |
| Meanwhile, the time that a sync is out | 20%, 52% | 21%, 48% | 18%, 43% | 19%, 52% |
| Meanwhile, threads that wait for a core | 0.14, 0.47 | 0.15, 0.45 | 0.18, 0.55 | 0.17, 0.46 |
| Apart: the tunnel's cores | 0.24, 0.28 | 0.26, 0.31 | 0.27, 0.33 | 0.26, 0.31 |
| Apart: the cores that its host withheld | 0.8, 3.2 | 0.8, 2.5 | 0.6, 2.5 | 0.6, 2.4 |

A typical write takes 8.3 ms: a round trip of 3.1 from the worker's machine, one of 3.4 to a follower, and a sync of 1.5. Of seven nodes' CPU, 19% was sleeping and waking, 18% timers and meters, and 5% judging.

| In calm | Relays | Direct workers |
| --- | --- | --- |
| Messages between nodes, a second: entries and heartbeats | 96,000 | 97,000 |
| Forwards and providers' reports | 24,000 | 72,000 |
| Forwarded renewals and polls, and pings | 2,300 | 58,000 |
| Renewals from workers or relays | 21,500 | 2,000 |
| TCP segments from a machine, the tunnel's included | 11,000 | 17,600 |
| The nodes' CPU for an effect, ms | 14.2 | 16.5 |

### Past the brief, with relays

All 20 audits were clean, and no healthy attempt was fenced. Two generators ran too late to pass, so the last two rows are not the ledger's alone.

| `throughput.json` | Carried | p50, p99, ms | The same for direct workers, in the first table | The generators' p99 lateness |
| --- | --- | --- | --- | --- |
| At 40,000 | 38,900 | 68, 510 | 39,500; 71, 202 | 17 |
| At 80,000 | 77,200 | 102, 754 | 73,500; 234, 639 | 26 |
| At 160,000 | 151,000 | 147, 1,270 | 108,000; 770, 3,228 | 50 |
| At 240,000 | 220,000 | 184, 8,847 | Not run | 72 |

The first table's hosts were far quieter. The nodes still shed nothing, and used a third of their cores: the workers' machines were the limit. [The first relay collapsed](relay.md#the-overload-that-no-node-sees) under this load.
Direct workers were not overloaded again. Nothing has changed for them, so their queue still stands in the network.

## The fourth table, for the release, at 3e44b633

The machines and the relays are as in the third. The hosts withheld 0.7 of the median machine's seven cores, and 3.2 from a tenth of them. The rack was lost at 75 s, for 150 s.
The run carried 5,995 effects a second, with 41,091 live attempts, and no healthy attempt was fenced. A generator and its relay took half a core each, and 99% of trips began within 8 ms of their time.

**Two of its 20 audits are incomplete.** My script stopped the machines that had no clients left, from 3 s after the load's end, and 10,558 tasks could then not be read. What was read showed no violation.
So a second, shorter run followed, with the loss at 60 s for 31 s, and no early stop. Its 20 audits were clean, and it fenced no healthy attempt. The phases are the first run's.

| Phase | The limit, as in the first table | Half | 90% | The last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Founding: 1,201 groups have leaders | 1.1 s | 0.6 s | 0.7 s | 0.8 s | Machines that had lost about 3 cores |
| Workers connect | 0.1 s | 0.5 s | 0.5 s | 0.5 s | No tail |
| Failover: 168 partitions | 0.09 s | 0.26 s | 0.42 s | **1.53 s** | The last five fell to one node, which suspected at 0.2 s and won two terms later. Its machine was not starved, and the votes were not traced. |
| 5,047 orphaned claims | 6 s | 6.5 s | 7.5 s | 9.2 s for 99% | Not traced. Two steps were parked. |
| Rebuild: 470 replicas, from the 120th second | Paced, to 16 s | 10 s | 17 s | 20 s | They were last in the order. |
| Return: 458 replicas are back | Under 0.1 s | 3.8 s | 6.6 s | 29 s or more | The last five went to one machine that had lost 4.6 cores. The record ends at 30 s. |
| Return: 180 leaders have moved | Paced | 5.7 s | 15.8 s | 29 s or more | Machines that had lost 2 cores |

| New work's wait, ms: p50, p99, p99.9 | The first run | The second |
| --- | --- | --- |
| The floor, three times between the two, by its median generator | 25 to 31; 254 to 268 | |
| The 30 s before the loss | 28, **182**, 313 | 39, **287**, 502 |
| The 30 s after it | 43, **360**, 692 | 50, **344**, 700 |
| The rebuild's 30 s | 33, 283, 541 | Not run |
| The 30 s after the return | 36, 211, 412 | Not run |
| Every partition served again, s | 1.49 | 0.76 |
| 99% of the orphans were resolved, s | 9.2 | 8.2 |

The p99 after the loss is 1.98 and 1.2 times that before it, for a goal of two. So the first run had no margin.
The floor's p99 is above the ledger's calm one. The hosts' noise changes by the minute, and the floor cannot move a leader off a starved machine.

| A node, of its two cores | Calm: median, 90% | After the loss | In the rebuild | After the return |
| --- | --- | --- | --- | --- |
| Computing, in user code | 6%, 9% | 7%, 10% | 8%, 12% | 8%, 11% |
| In the kernel: sending, receiving, sleeping and waking | 5%, 7% | 6%, 8% | 7%, 10% | 7%, 9% |
| Waiting for requests and for peers | 89%, 84% | 87%, 82% | 85%, 78% | 85%, 80% |
| Meanwhile, the time that a sync is out | 19%, 55% | 19%, 60% | 18%, 51% | 25%, 61% |
| Meanwhile, threads that wait for a core | 0.12, 0.43 | 0.14, 0.53 | 0.17, 0.53 | 0.21, 0.58 |
| Apart: the tunnel's cores | 0.23, 0.29 | 0.24, 0.30 | 0.27, 0.34 | 0.26, 0.32 |
| Apart: the cores that its host withheld | 0.7, 3.2 | 0.6, 3.3 | 0.5, 2.7 | 1.0, 3.2 |

A typical write takes 8 ms: a round trip of 3.1 from the worker's machine, one of 2.9 to a follower, and a sync of 1.3. But 1% of the round trips took over 57 ms. An effect costs the nodes 11.7 ms of CPU.

## The question for the fifth table

0.10.0 carries a steady group's entries past the Raft library, and keeps a much smaller heap. Both were timed only on three nodes that share a machine.
On 300 nodes a group has about one write in each 60 ms, and its messages cross a real network. Does the direct path hold there through a rack's loss, its rebuild and its return?
What does an effect cost the nodes now, and how far are the waits from the floor's? One machine cannot say, since 300 idle nodes take 19 of its cores.

## The fifth table, at fdfc419f

The machines and the relays are as in the third. The rack was lost at 75 s, for 150 s, in a run of 265.
**These hosts were far quieter than any before, so the shorter waits are not this release's doing.** They withheld 0.03 of the median machine's seven cores, and 0.4 from a tenth of them. The floor's p99 was 34 ms, where it had been 254. No earlier build ran beside this one.

The run carried 5,971 effects a second, with 40,782 live attempts. All 20 audits, of 1.5 million effects, were clean. No healthy attempt was fenced, and no request was shed.
A generator and its relay took half a core each, and 99% of trips began within 1.2 ms of their time.

| Phase | The limit, as in the first table | Half | 90% | The last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Founding: 1,201 groups have leaders | 1.1 s | 0.55 s | 0.57 s | 0.70 s | One node's four groups, on a machine that had lost 0.3 cores |
| Workers connect | 0.1 s | 1.0 s | 1.1 s | 1.1 s | No tail. This includes the generator's own start. |
| Failover: 160 partitions | 0.09 s | 0.13 s | 0.22 s | 0.37 s | The last four fell to one node, which suspected at 0.07 s and won the next term. Its machine was not starved, and the votes were not traced. |
| 5,053 orphaned claims | 6 s | 6.5 s | 7.2 s | 8.0 s for 99%, and 23 s for all | Not traced. No step was parked. |
| Rebuild: 470 replicas, from the 120th second | Paced, to 16 s | 10 s | 17 s | 18 s | They were last in the order. |
| Return: 465 replicas are back | Under 0.1 s | 3.3 s | 4.5 s | 7.4 s | The last five went to one machine, which was not starved. |
| Return: 255 leaders have moved | Paced | 8.2 s | 11 s | 13 s | A node takes them one at a time, and the last three went to that machine. |

| New work's wait, ms | p50 | p99 | p99.9 | The p99 over the floor's |
| --- | --: | --: | --: | --: |
| The floor, three times just afterwards, by its median generator | 14, 14, 14 | 34, 32, 37 | | |
| The 30 s before the loss | 14.2 | **35** | 74 | 1.0 |
| The 30 s after it | 14.8 | **85** | 232 | 2.5 |
| The rebuild's 30 s | 15.6 | 58 | 127 | 1.7 |
| The 30 s after the return | 15.2 | 39 | 157 | 1.2 |

The floor makes four writes where the fleet makes 3.5, so in calm a write takes about a seventh longer than the floor's. The floor loses no rack.
The p99 after the loss is 2.4 times that before it, which **misses** the goal of two. Noisy hosts had hidden that by raising the calm figure.
The generators' own round trips doubled or worse at the tail in those 30 s, from 10 and 22 ms at the p99 and the p99.9 to 16 and 92. I did not divide the slowest 1% by cause.

| A node, of its two cores | Calm: median, 90% | After the loss | In the rebuild | After the return |
| --- | --- | --- | --- | --- |
| Computing, in user code | 6%, 8% | 7%, 9% | 8%, 10% | 7%, 10% |
| In the kernel: sending, receiving, sleeping and waking | 4%, 5% | 5%, 7% | 5%, 7% | 5%, 8% |
| Waiting for requests and for peers | 90%, 86% | 89%, 85% | 87%, 83% | 88%, 82% |
| Meanwhile, the time that a sync is out | 10%, 15% | 11%, 15% | 13%, 20% | 12%, 18% |
| Meanwhile, threads that wait for a core | 0.07, 0.10 | 0.08, 0.12 | 0.10, 0.18 | 0.09, 0.14 |
| Apart: the tunnel's cores | 0.22, 0.26 | 0.23, 0.27 | 0.25, 0.32 | 0.24, 0.29 |
| Apart: the cores that its host withheld | 0.03, 0.4 | 0.03, 0.3 | 0.06, 0.5 | 0.06, 0.5 |

A typical write takes 4 ms: a round trip of 1.6 from the worker's machine, one of 1.5 to a follower, and a sync of 0.5. So the network and the disk are nine tenths of it.
An effect costs the nodes 10.7 ms of CPU, against 11.7 in the fourth table, on other hosts.

## What is left to the floor

These distances are the third table's. In the fifth, on quiet hosts, the first is about 2 ms, the second is gone, and the failover is 0.04 s at the median.

| At 300 nodes, with relays | Distance | How we know | What might close it |
| --- | --- | --- | --- |
| Raft, the rules, TLS, the relay and wake-ups | 6 ms of the median, or 9 against a floor with as few writes | The ledger against the floor | Fewer wake-ups, since each may wait for a withheld core |
| Starved machines | The p99: 206 ms, where the floor has 118 | The slowest leaders' Commits took 35 ms against a mean of 6, on machines that had lost 4.5 cores. | Those kept their leaders, probably since a peer was as starved. Only moving replicas would help, and starvation moves on within minutes. |
| The failover | 0.12 s at the median | The logs | Tracing the votes |
| Messages that no effect needs | 43,000 a second for renewals and about 24,000 for providers' reports, beside 110,000 for writes | `operations_total` and `peer_messages_total` | Longer leases. The reports are for 80 providers, where the brief has 4. |
| Without relays: the hop through a home | 18 ms of the median | The two runs | Nothing but a relay |
