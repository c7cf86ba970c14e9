# One judge of a node's health

## The problem

A silent node cost new work a p99 of 28 to 38 ms over 30 s. A node that was only sick cost far more, for as long as it was sick. These are single runs of 0.8.0 on three nodes of one core, at 2,000 or 3,000 effects a second.

| One node | p99, ms | Why nothing helped |
| --- | --: | --- |
| Loses 1%, 2% or 10% of its packets | 178, 426, 2,245 | Loss was counted only for [far peers](lossy-links.md), and only from 4%. |
| Has a disk that stalls for 250 ms in every 2 s | 305 | A commit waited for its leader's disk. |
| Has 30% of a core | 139 to 184 | It handed over after 3 to 8 s, and took all its leaderships back after 14. Its clients never left. |
| Shares its core with three busy loops | 79 | Its writes were quick on average. |

The [two detectors](slow-nodes.md) of that release compared mean write times, and looked for two long stalls in a row. They also fired when they should not have. On thirty noisy machines, about 50 of 120 leaders
moved in a calm minute, for writes of 10 to 15 ms. On 100 machines, one whose host had stolen 1.5 cores never handed over.

## Where the slow requests' time went

- **Loss.** The waits cluster at 200 ms, which is TCP's least timeout. A worker's connection carries too few packets for the next one to reveal a loss. So moving leaders is not enough: the workers must leave the node too.
- **A quota.** The control loop stood still for 55 to 80 ms of every 100. As a mere follower it still did for 35 to 55, so a call that it only forwarded waited as well.
- **Stolen CPU.** On 100 machines, the three worst had 12% to 27% of their UDP round trips over 12 ms, against 1% to 6% for the rest. A timer on them was hardly late, at 0.5 to 6 ms in a typical second.
  Their packets waited, and their loops did not.

## What was built

`balance.Judge` hears four samples every 100 ms. Each is the share of the node's work that one cause has held up: the control loop's lateness, lost packets, slow pings and slow writes.
What exceeds a bearable share adds to a sum, and each better sample takes some off. One sample adds only so much, so no single pause or burst is proof. The [manual](../docs/recovery.md#a-sick-node) has the limits.

- **The neighbours set the bar.** Nodes put their shares on every envelope, and the bearable share rises by twice the neighbours' median. A silent neighbour counts as the worst, so the two survivors of a rack loss never judge each other.
- **Both ends count a link's packets,** and tell each other with their pings, since a full receive queue shows only at the sender. The rack with the most trouble is left out, so a node is not blamed for its peer.
- **The node ends its clients' streams.** That needs no new field: a client goes on through its other connections, and learns the new leaders from their answers. In the two runs in which I counted, no write went through the sick node afterwards.
  The Go SDK no longer prefers such a node when it dials again.
- **Leaderships return one at a time,** over about 4 s, and twice as slowly after a sickness. Half the evidence is then proof.

The disk needed no detector. Leaders now [commit without it](without-the-leaders-disk.md).

## Results

Three nodes of one core carry 2,000 effects a second from 300 workers, over TLS, on disks in memory. One node is sick for 30 s. Figures are new work's p99 in ms, in three runs of commit 29f28170.
The figures of 0.8.0 are from an earlier day, and were not taken in turn with these. Every audit was clean, and no healthy attempt was fenced.
That build, which the fleet's runs below used too, sent lost packets again after 20 ms, and this release does not. Without that, single runs on a noisier host gave 47 at a loss of 2% and 261 at 10%, of which the first two seconds were nearly all.

| One node | 0.8.0 | The whole 30 s | The first second | The median second from 3 s on | Leaders moved |
| --- | --: | --- | --- | --- | --- |
| Is well | 17 | 15, 15, 16 | 12, 13, 12 | 12, 12, 11 | None |
| Is silent (one run) | 28 | 22 | 89 | 13 | 4 |
| Loses 2% of its packets | 426 | 17, 16, 18 | 156, 132, 183 | 13, 13, 12 | 4, once |
| Has a disk that stalls | 305 | 17, 15, 17 | 12, 15, 17 | 12, 11, 12 | None |
| Has a disk of 200 writes a second | 151 | 41, 38, 31 | 14, 18, 15 | 18, 17, 17 | 4, once, after 8 to 10 s |
| Has 30% of a core | 139 | 50, 37, 41 | 120, 132, 115 | 16, 16, 16 | 4, once |

The disk's rows are the gain of the [commit without it](without-the-leaders-disk.md) alone, up to the hand-over. The judge's gain without the ending of streams was not measured.

**The fleet at its peak** is three nodes of two cores, and 2,000 workers at 6,000 effects a second. Two runs took it through faults of 33 s, 13 s apart. The audits were clean, no healthy attempt was fenced, and no verdict was false.

| p99 in ms, for 30 s from 3 s after the fault began | Silent | 30% of a core | Loses 1% | Disk stalls | Loses 2% | Loses 10% |
| --- | --: | --: | --: | --: | --: | --: |
| First run | 38 | 84 | 1,319 | 393 | 247 | 57 |
| Second run, to trace the first's bad seconds | | | 26 | 28 | | |

The second run's report shows the generator collecting its garbage at 27 and 86 s, when it was up to 500 ms late and the p99 reached 623. The first run had bad seconds at 27, 87, 145 and 204 s, and the next collection would have
fallen in the loss of 2%. So its three large figures are probably the generator's, but that run's report was not kept. The quota's 84 has no such excuse, and is just over twice the silent node's.

On thirty machines whose hosts stole up to 3.7 cores, every verdict outside a network cut fell on a machine with much stolen time. Three of them relapsed after their first rest of 5 s, at a cost of eight hand-overs each time.
In five calm minutes of a later run, six of the thirty machines lost half their cores or more. All 28 verdicts fell on machines with stolen time, but they caused 113 moves of 33 partitions. That is far above the aim of 2%.

## Wrong guesses, and what was tried

**That the node could see its own starvation.** The first judge had no round trips. The samples from 100 machines showed that it would have missed all three starved ones. Summed as the judge does, their slow round trips
came to 19, 19 and 31 s, and those of the other 97 machines to at most 5.1. The limit is 4 s, so one of those 97 would have been found sick once in five minutes. On thirty machines, the first judge's other three sums stayed under a tenth of today's limits, except on the nodes that were frozen, and no leader moved in calm.

**That more loss is quicker to find.** A loss of 1% was found in 0.6 s, and one of 10% in 0.5 s or 1.2 s. At 10% a connection mostly stands in a timeout, so there are few packets to count, and a hand-over cannot cross it either.

| At a loss of 10% and 2,000 effects/s | Found after, s | p99 of the first second | p99 of 30 s |
| --- | --- | --- | --- |
| **The system's timeout** | 1.2 | 1,090 | 261 |
| 20 ms, once a link has lost a packet | 0.8, 0.8 | 815, 1,081 | 56, 43 |
| 20 ms from the start | 0.4, 0.4 | 291, 281 | 29, 29 |

Both are in commit 2b036d12. The last row was merged as 1662595f, and then taken back. On [300 nodes with busy hosts](where-the-time-goes.md), where a round trip's p99 was 60 ms, a machine sent 282 segments a second again,
against 0.1 in the quieter run before. A stall of 4 s began with three verdicts of `packet_loss`. The link between these is not proven. But a packet that is only late counts as lost until the peer reports the duplicate,
and a spell of lateness can give proof sooner than that. I had tried the option only on one machine. The second row touches no clean link, and is the one to try next on noisy hosts.

**That any healthy peer will do as a successor.** When only one link was working at that moment, all four leaderships went to one peer, which then had a p99 of 70 to 100 ms. The next in turn now asks for its place, as after a failover.

**That a peer which wants no leaderships should get none.** In a surge every follower is a little behind, and says so. [RD1](bugs/RD1-starved-leader-in-a-surge.md) had met that before. A peer is now passed over only if its shares show why it rests.

| Not built | Why |
| --- | --- |
| Shun a lossy near link, as far ones are | The node would stop being a replica, for a loss of 1%. |
| Judge by callers' p99 at each node | A node cannot see the time that a call spends in a socket or a timeout, which is nearly all of it. And a hot task would look like sickness. |
| One-way delays from the time on each envelope | There would be a thousand times as many samples, but a clock's step or drift would pass for sickness. |
| SDKs send a late request again through their standby | It takes three SDKs, and adds load when a cluster is slow everywhere. |
| The sick node refuses clients | One that knows only this address would be shut out. |

## Heavy loss, with the system's timeout

At a loss of 10% the script failed once the shorter timeout was gone. A build that logged the kernel's state of each connection showed why. Within 50 ms both of the node's data connections had lost a packet twice, and stood
with a window of one packet until TCP's timeout. They did so for most of the time from then on. The meter took such a connection for idle, and left it out of the next nine readings. So the worse the loss, the less evidence came.

These are single runs of `one_sick_node.py fault=loss:10` on a busy host, whose calm p99 was 26 to 37 ms. Each row adds to the one before.

| Design | Found after, s | Leaders gone after, s | p99 of the first five seconds, ms | p99 of 30 s |
| --- | --: | --: | --- | --: |
| As it was | 0.9 | 1.8 | 1,171, 938, 922, 137, 185 | 385 |
| A stalled connection counts as two lost packets in each reading. Followers vote out a leader that reports over 2%. A dismissed worker dials that node again only after 4 to 8 s. | 0.4 | 0.6 | 754, 930, 487, 158, 1,180 | 255; 208 |
| **Stalls on most links are proof at once. Followers vote from 0.5%. A dismissed worker forgets the node's leaderships.** | 0.16; 0.09 | 0.22; 0.15 | 198, 60, 33, 33, 32; 97, 59, 18, 20, 23 | 40; 39 |

The second design was never committed by itself, and the parts of the third were not timed apart. I had reckoned that a verdict in 0.4 s would do, since it had with the shorter timeout. It does not: 1% of the 30 s is 600 effects, and the node
serves that many in a second. Two things showed in a log of the workers' slow requests.

- The node reported a share of 1.35% at its verdict, since stalled links send few packets. So nobody voted, and its hand-over took 220 ms to cross.
- A worker uses a given partition every few seconds. Those that still took the sick node for its leader dialled it again as soon as their pause was over. That was the bad fifth second, and is the likely cause of the quota's late bad seconds too.

A stall counts only if the peer has acknowledged a later packet, which a late or silent peer does not. It must show on over half of the neighbours' links, in two racks, while those neighbours report no loss of their own.

## Starved machines in a large cluster

A machine whose host steals its cores does so in spells, and each return after 5 or 20 s cost up to eight moves. Three nodes miss one of their number, and thirty hardly do. So the first absence is now 5 s for each three nodes, and a new spell starts it again.
In one run of five calm minutes on thirty machines, there were then 5 verdicts and 16 moves of 12 partitions, where there had been 28 and 113 of 33. The hosts were not the same, so the gain is not all this rule's.
Each verdict fell on a machine that had just lost 1.5 to 1.9 of its 3 cores, and none was for lost packets. That is still 10% of the leaders, for an aim of 2%. One machine has 3.3% of them, so the aim allows no verdict at all.

Such a machine also kept a short line of handshakes for as long as it starved. Leases everywhere overran by twice the line's age, up to 15 s, although nobody in it had waited for long.
A line is served in order until its first has waited a second, so until then the overrun is now twice the longest wait.

## Each fault, by script and on the fleet

The scripts are in `test/failures`. They use three nodes of one core at 2,000 effects a second. With `fleet=1` they use nodes of two cores and 2,000 workers, whose load is at 96% of its peak of 6,000 when the fault begins.
Figures are new work's p99 in ms. A script's is over all 30 s of the fault, and the fleet's is from 3 s on. Every run is listed. Every audit was clean unless it says otherwise, and no healthy attempt was fenced.

| Fault | Script: exits | Script: figures | Fleet, one run | Against the aim |
| --- | --- | --- | --- | --- |
| A silent node, the control | Not run again | 22 in the [earlier run](#results) | 88, on a busy host; 38 in an earlier run | |
| It loses 1% of its packets | 0, in one run | 36 | Not run again; 26 earlier | Met |
| It loses 2% | 0, 0, 0 | 37, 21, 42 | 40 | Met |
| It loses 10% | 0, 0, 0 | 27, 45, 27 | 52 | Met |
| Its disk stalls | 0, 0, 0 on the earlier build | 17, 15, 17 then | 56, on a noisy host | Met |
| It has 30% of a core | 0, 0, 0 on the earlier build | 50, 37, 41 then | 49 | Met |
| Short-lived workers beside a silent node | Not run again | See [their entry](short-lived-workers.md). | 141, against 275 before the fault. The generator was overloaded, so its exit of 0 shows nothing. | Met by script, on the earlier build |
| A provider's outage | 0, 0 | A bystander's worst 30 s: 64 against 11 before, and 44 against 13 | **Exit 1.** It [collapsed](provider-outage.md#on-the-fleet), with a provider that was over its capacity beforehand. Its audit was not clean, and healthy attempts were fenced. | **Missed:** the aim is twice the calm figure. |
| The same at 4,000 effects a second | 1, 1, 1 | 143 against 22, and 134 against 31, both ended before the drain with 53 and 192 strays. Then 1,457 against 23 on a starved host, which [drained and was clean](provider-outage.md#the-full-drains). | | **Missed** |
| A surge | 1, 1, 1 on a quiet host, and 1, 1, 1, 1 on noisy ones | One second of 103, 105 or 109 on the quiet host, and about 45 in the typical one, against 20 before | Exit 1, with `times=8`. About 200 afterwards, against 55 to 180 before. The generator was overloaded. | **Missed** |
| Disks that fill together | 0, 0, 0 | No node exited. | Not run | Met by script |
| A reboot beside a dead node | 0, 0, 0 | All served in 1.1 s each time. | Not run | Met by script |
| A power cut, with one node late | 0, 0, 0 | All served in 1.3, 1.8 and 1.3 s. | Not run | Met by script |
| Those two with no witness; a disk rolled back | 1 and 1, as they must; 0 | The nodes waited. | Not run | Met, in one run each |

None of the scripts' runs is of the release's last commit. The fleet's runs were not taken in turn on a quiet machine, so "twice the silent node's" is a loose comparison. Each of its four figures is also within twice the earlier 38.
One more run at a loss of 10% was ended in its first second, to free its cores. Five of the fleet's gave no figure: four for want of `nft`, and one whose generator left no report.
The cases `one_disk_stalls` and `new_setting_misses_far_nodes` both held, in one run on six cores of their own.

[The outage](provider-outage.md#where-the-bystanders-time-goes) and [the surge](surge.md#a-node-of-one-core) are limited by the same things. A backlog doubles the load of nodes of one core, and with it their p99. Each collection of garbage doubles that again for a second.

The simulator passed 150 seeds of sick nodes and 150 of outages, and its first seed caught the planted leader that counts its own unsynced copy.
Each fault has an alert, with a test of its rule on made-up series. No Prometheus watched these runs. In the outage's runs, the metric behind its alert rose and named the provider. The alert for shedding needs five minutes, so a surge of 15 s raises none.

## What is left

The floor is the calm cluster, with two nodes leading in place of three.

| Distance to it | Cause | What might close it |
| --- | --- | --- |
| One second with a p99 of 100 to 340 ms | 0.1 to 0.7 s to gather proof, and up to 0.15 s until the streams end | Less proof would move leaders for single bursts. |
| Three busy loops on the node's core: 93 ms, with no verdict | The loop was late for 15% to 22% of the time at 3,000 effects a second, and less at 2,000. | The bearable share has since fallen from 15% to 10%. That case was not run again. |
| A starved machine beside a dead node, or among starved neighbours | Every commit needs it, wherever the leader is. | Move its replicas. |
| A new worker whose first dial reaches the sick node | It stays until the next time that the streams end, for up to a minute. | The routes could mark the node. |
| Loss only between a node and its clients | Clients' connections are not counted, since their own networks may be the cause. | Compare the same clients' losses at several nodes. |
