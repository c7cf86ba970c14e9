# What more nodes carry

The largest cost of more nodes was forwarding, and it is gone for busy workers. The goal's ratios are still not shown: no machines that we had were steady enough.
[The cost of a node](cost-of-a-node.md) goes on from here.

## The problem

In 0.6.0, 3 nodes of one core kept 3,000 effects/s from 200 workers within a p99 of 50 ms. Twelve kept only about 6,000 from 800 workers. The goal is 3.2 times, and 7 times on 30 nodes.
A model of the ledger's messages grew 7 to 10 times from 3 separate machines to 30, and showed that packets are the limit: sending through a home cost three quarters of the capacity.

## From 3 nodes to 12

`throughput.json` with TLS at 5cd969bd, for 16 s after a warm-up of 10, on a 32-core machine with one disk. There are 200 workers and one generator process for every three nodes. One run each, and all audits were clean.

| Nodes | Effects/s | p50, ms | p99 | CPU that the host withheld, s |
| --- | --- | --- | --- | --- |
| 3 | 3,100 | 41 | 226 | 66, for these three side by side |
| 3 | 5,800 | 87 | 301 | |
| 3 | 9,100 | 144 | 387 | |
| 12 | 12,300 | 29 | 114 | 66 |
| 12 | 19,300 | 43 | 127 | 17 |
| 12 | 29,800 | 109 | 322 | 19 |
| 12, with their data in memory | 19,300 | 15 | 57 | 2 |

**No run was within 50 ms, so there is no ratio.** Twelve nodes at 3.2 times the rate waited less than three did. That proves nothing, since the three small clusters shared the disk and the host's worst minute.

Two causes show:

- **The disk, probably.** Twelve logs sync to one device. Without it the median fell from 43 ms to 15. The host also withheld less during that run.
- **Workers take long to dial their leaders.** At 19,300 effects/s the median wait fell from about 130 ms to 40 over the first 15 s. That fits the dials, though we did not count them.

### Again, once workers dial their leaders sooner

At 29a84d9e, for 10 s after a warm-up of 10 s on 3 nodes and 22 s on 12. One run each, with clean audits. Another cluster wrote 6,000 effects/s to the same disk throughout, from other cores.

| Nodes | Effects/s | p50, ms | p99 | CPU for an effect, µs |
| --- | --- | --- | --- | --- |
| 3 | 2,885 | 12 | 26 | 860 |
| 3 | 4,536 | 15 | 40 | 573 |
| 3 | **5,567** | 18 | 46 | 484 |
| 3 | 6,715 | 30 | 71 | 418 |
| 12 | 11,146 | 17 | 54 | 854 |
| 12 | 18,539 | 28 | 67 | 583 |

**The goal is missed:** twelve nodes were over 50 ms at twice the rate of three, and had 67 ms at 3.3 times. At an equal rate for each node, an effect costs the same CPU on both, and the p99 is 28 ms higher on twelve.
So the work scales, and a fixed wait is added. The shared disk is still the likeliest cause, but these runs did not separate it.

    jq '.workers = 800 | .effects_per_s = 18562 | .warmup_s = 22 | .duration_s = 32' workloads/throughput.json > w.json
    wayfarer run w.json --tls --nodes 12 --node-cpus 1 --processes 4

## The question for several machines

With a disk and cores for each node, is the rate of 30 nodes at least 7 times that of 3, and half that of the model? The limit is a p99 of 50 ms, or twice the model's calm one. One machine cannot say, since 12 nodes may fill its disk already.

It needs 30 machines of one core, and 10 of four for generators. The same machines give 3 and 12 nodes. `bench/machines.sh` runs the nodes and generators.

## On separate machines

These were virtual machines with a least round trip of 1 ms. Their network was a tunnel in user space, on the node's one core. Under load the node got a third of that core,
the host withheld 11 to 26% on average, and the tunnel took most of the rest. So a packet cost far more than on real hardware. Each cell is the median and the p99 in ms, from one run of each cluster.

The model makes three writes an effect, where `throughput.json` makes four. Its figures are a middle generator's.

| The model; effects/s a node | 100 | 400 | 700 | 1,000 | 1,400 |
| --- | --- | --- | --- | --- | --- |
| 3 nodes, two clusters | 10, 32; 13, 20 | 18, 46; 20, 48 | 24, 61; 27, 55 | 25, 61; 30, 61 | 30, 74; 38, 68 |
| 12, two clusters | 12, 28; 18, 99 | 20, 52; 31, 122 | 25, 59; 40, 107 | 34, 80; 44, 165 | 41, 100; 56, 324 |
| 30 | 12, 60 | 23, 90 | 34, 358 | 44, 140 | 58, 276 |

So the limit for 30 nodes was 120 ms. Within it the model carried 12,000 effects/s on 30 nodes and at least 4,200 on 3. **The model itself grew less than three times.** Among 30 such machines, one is always being held up.

| The ledger; effects/s a node | Warm-up, s | 100 | 200 | 300 |
| --- | --- | --- | --- | --- |
| 3 nodes, six clusters | 8 | 23 to 58, 56 to 160 | 33 to 55, 139 to 233 | 44 to 76, 153 to 354 |
| 12 | 8 | 101, 275 | 192, 442 | 278, 521 |
| 30 | 8 | 148, 327 | 384, 688 | 499, 1,293 |
| 30 | 60 | | | 466, 1,057 |
| **With the new rule for dials** | | | | |
| 3, two clusters | 60 | | | 48, 95; 50, 145 |
| 12, two clusters | 60 | | | 66, 167; 85, 235 |
| 30 | 60 | | | **86, 293** |

All these audits were clean. No run of 12 or 30 nodes was within the limit, so **the goal is missed**. Ten times the nodes now carry ten times the rate at 1.8 times the median wait, where it was 9.5 times.

## The cause: workers never dialled their leaders

In a crowded cluster, a leader was dialled after [60 requests in a minute](mass-reconnect.md). A worker that sends 1,100 a minute over 30 leaders gives each 37. So nearly everything went through homes, and a node held only 536 connections.
Among 3 nodes a forward rides in the envelopes of replication. Among 30 it has packets of its own, on a connection so quiet that each is also acknowledged by itself.
A machine sent 16,600 TCP segments a second, the tunnel's included, and 10,800 once workers went direct.

So for a client that sends 60 requests a minute in all, the threshold is now divided by a third of the number of nodes, down to 10. Nothing changes on 3 to 5 nodes, or for light workers. The price is a connection from every busy worker at every node, about 100 MiB for 2,000.
The handshakes cost too. A fleet that started all at once waited up to 750 ms at the median for its first 25 s, against about 470 with no dials, and had settled after 50 s.

| Also tried, on 30 nodes | Effects/s a node | Median, p99 | Without it |
| --- | --- | --- | --- |
| Dialling after 4 requests, with a warm-up of 65 s | 100 | 41, 171 | 148, 327 |
| Dialling at the first request, with one of 14 s | 200 | About 190, 2,000 | 384, 688 |
| The same | 400 | **Collapse:** 90 effects/s a node, and waits of 10 s | Not run |
| Rounds 3 ms apart, through homes | 100, 200, 300 | 134, 361; 346, 749; 478, 1,074 | As above |
| Rounds 3 ms apart, direct | 300 | 95, 319 | 86, 293 |

In the collapse, 60,000 dials met saturated nodes. One of ten generators then failed its audit, with one step unfinished when the drain ended. So the threshold must spread the dials, and it stays at 10 or more.
I expected slower rounds to save the most packets. They saved at most 9%, since busy machines make large rounds by themselves. I also first blamed pings, having counted the tunnel's segments as ours.

## What is left

At 300 effects/s a node, on 30 nodes. The model's median there is about 19 ms, between its figures for 100 and 400.

| | Median, ms | How we know |
| --- | --- | --- |
| The model | 19 | |
| A fourth write in each effect | +6 | Arithmetic |
| Raft, the rules and TLS, on a third of a core | +24 | The ledger on 3 nodes |
| Ten times the connections, slower machines among more, and the last dials | +37 | The rest; not separated |
| The ledger | 86 | |

Run it again on machines with a real network, whose cores are their own.

## 300 nodes on one machine

`fleet-secure.json` at a twentieth of its rate, with trips of two steps, 2,000 workers and TLS. One of 8 racks, with 38 nodes, was frozen for 12 s, and 857 workers fell silent. One run.

No healthy attempt was fenced, and the audit of 8,808 effects named no violation. Every partition served within 1.9 s, and 99% of the 250 orphaned claims were resolved in 14.1 s.

**The run failed all the same,** because the generator was late, by 372 ms at the p99. The nodes took 24 of the 32 cores for 240 effects/s, and the host withheld 286 s. On 48 nodes a nearly idle one used 4 to 6% of a core,
so 300 leave little for any load. The generator's sampling of 300 processes also fell behind, which spoiled the report's series and its count of live attempts.

Those nodes were unpinned, so each started 16 shards. `wayfarer` now pins such nodes to seven eighths of the cores and keeps the rest, and it reads their usage aside from its sampler.

**With that, a second run never began.** Each node had one shared core and 256 MiB, since without a limit even a nearly idle one grew to 257 MiB. About 30 s after `init`, 1,100 of the 1,201 groups had had a leader, and `wayfarer` gave up.
The logs show about 2,000 failed connections between nodes, mostly timeouts, and 1,605 lost leaderships. There were 162 warnings of short memory, the first two that we read at 73 MiB live, before any load.

### Why it never began

**Every founder dialled every member** ([SB11](bugs/SB11-every-founder-dials-every-member.md)). That is 1,200 connections at each node, and 180,000 TLS handshakes in all. Without TLS the same 300 nodes served 12 s after `init`.
Each connection also kept about 31 KiB of stacks, since its goroutine had run the handshake, and had another that looked for a revocation.
Handshakes now have goroutines that end, and one goroutine rechecks all connections.

| 64 nodes with TLS on 4 cores, once each | Before | After | Which change |
| --- | --- | --- | --- |
| Sockets of an ordinary node | 255 | 79 | The dials |
| Stacks of the node that took `init`, which has 255 sockets in both | 7.7 MiB | 2.7 MiB | The goroutines |
| From `init` until all serve | 8.1 s | 5.0 s | Both |
| Leaderships lost meanwhile | 105 | 12 | Both |

The handshakes' garbage also has each node [touch memory ahead](fresh-memory.md). Two of 24 idle nodes had 250 and 300 MiB resident, and 70 with `GOGC=100`. That was left alone, since it matters only where many nodes share a core.
It may be why 24 nodes twice did not start in 90 s on two busy cores. On two free ones they took 5 s before these changes, and 3 and 5 s after.

### Through a rack's loss

At 29a84d9e the nodes shared 21 cores, and the generator had 3. The cluster started in both runs.

| Workers | Effects/s | |
| --- | --- | --- |
| 2,000 | 150 | **Too much.** The median wait was 1.7 s and rising after 15 s, before any fault, and 4,601 of the clients' handshakes failed. The run was ended, with no audit. |
| 300 | 57 | **Passed.** No healthy attempt was fenced, and the audit of 4,027 effects was clean. No node had over 203 MiB. |

In the second, 38 nodes were frozen for 12 s, and 108 workers died. Every partition served within 1.1 s. But the p99 rose from 122 ms to 4.3 s, the longest wait was 13 s, and the 50 orphaned claims took 26 s.
The nodes used 19 of their 21 cores on average, and all of them after the loss. An idle node takes 3 to 5% of a core, a third of that in switches between threads. So these waits say little about 300 machines.

    jq '.duration_s = 70 | .warmup_s = 25 | .trips[].steps = 2 | .events[].at_s = 40 | .events[0].for_s = 12 | .workers = 300 | .chore_workers = 300' workloads/fleet-secure.json > w.json
    wayfarer run w.json --tls --nodes 300 --racks 8 --node-cpus 1 --scale 0.01 --node-arg --memory=256MiB
