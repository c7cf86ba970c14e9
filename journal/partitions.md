# What a partition costs

## The problem

A cluster keeps the partitions that `init` gave it, unless it moves to a standby. So a small cluster should be able to afford many. In 0.6.0, three nodes with 240 kept 74% of the peak of 12, and 1,200 kept 22%.
The goal is 85% with 300.

Profiles of 12 and of 300, scaled to the same number of requests, showed four costs.

| Cost | Cause | What was done |
| --- | --- | --- |
| Scans | Each pass looked at every replica about eight times, and again for every 64 new calls. | A pass looks only at the replicas that have work. With over 32, it stops when its slice is used up. |
| Small entries | Each slice began one replica after the last one's *start*. So the same leaders were served again and again with a request or two, while others waited. | A slice begins where the last one *stopped*. |
| Ticks | Every replica ran its timers 100 times a second, from memory that was in no cache. | A calm shard with over 32 replicas ticks most of them every 50 ms. |
| Raft | Each entry and each heartbeat goes through the library on three nodes. | Nothing |

A change of leader, a suspicion or a repair brings back every tick for 3 s. A leader with chores, account mail or paced requests also gets every tick.
Otherwise a lease's end, a wait's end or a first chore may be noticed up to 40 ms later than with few partitions. The simulator's runs with tiny sizes doze from two replicas.

## What it gained

The first timing of the peak on a quiet machine was void: a mistake in the script gave three clusters the same ports.
These are single runs on two noisy cores, which three nodes and the client shared. That exaggerates every fixed cost, and the rate with 12 partitions itself varied from 25,000 to 37,000.

| | 12 partitions | 300, before | With scans and turns | And dozing |
| --- | --- | --- | --- | --- |
| Batched effects/s, from 8,000 at once | 25,200 to 37,300 | 16,400, 17,900 | 20,500 | 16,300, 17,000 |
| Median and p99 at 1,000 effects/s, ms | 22, 64 | 68, 252 | Not run | 46, 124; 30, 75 |

So waits probably fell, and no gain at the peak stands out from the noise. Dozing skips 77% of the replicas' ticks, by count. The early end of a scan, and the scan for new calls, came after these runs.

| What is left at the peak, estimated from profiles | The loop's time for a write, µs |
| --- | --- |
| With 12 partitions | 7.4 |
| About 40 µs of Raft for an entry, which held 13 writes with 8,000 effects at once, and 30 with 32,000 | +3.1, or +1.3 |
| Heartbeats and ticks, about 7% of a core | +0.7 |

That predicts 66 to 79%. To reach 85%, an entry must cost less in the Raft library, or several partitions must share a group.

## On a quiet machine

**The goal is missed.** These are three turns of the [batched load](batched-peak.md) at 1b8f240c, in thousands of effects a second.

| Tasks in flight; connections to a node | 12 partitions | 300 | Ratio of the medians |
| --- | --- | --- | --: |
| 8,000; 4 | 74, 79, 83 | 50, 54, 48 | 63% |
| 32,000; 12 | 90, 87, 70 | 72, 68, 80 | 83% |

With 300, the library's `Step`, `Ready` and `HasReady` took 8% of the nodes' CPU in one profile, and 14% of their loops'. By its source, it makes about 20 messages for an entry on three nodes.

| Not built | Why |
| --- | --- |
| Our own port of the library's core, with no allocations | Consensus should stay in a library that others test and keep. |
| No empty appends after a commit | They are already never sent. The library cannot be kept from making them. |
| One acknowledgement for several entries | With 300 partitions, a follower should seldom have two of one partition in a sync. |
| No heartbeats beside appends | They also detect old disks and lost large packets. All ticks together are 2% of the CPU. |

## The default

It stays at 4 for each node, because more partitions still cost the fleet. This is `fleet-secure.json` with TLS, trips of two steps and no failure, after all the changes above.
The three clusters ran side by side on one 32-core machine and one disk, so only the ratios count. Each cell is the middle of six readings, for each of two runs.

| Partitions | Median wait, ms | p99 |
| --- | --- | --- |
| 12 | 23, 32 | 44, 64 |
| 48 | 32, 40 | 69, 91 |
| 300 | 69, 80 | 175, 165 |

### Thirty for three nodes

With 12 partitions, at most 12 nodes lead. Thirty is the least that lets three nodes grow tenfold, and a630a21d makes it the default. These are five pairs of `bench/fleet.sh`, side by side on one 32-core machine, and each cell is the median and the range.

| Partitions | CPU for an effect, µs | Calm p50, ms | Calm p99 | After the loss: p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 12 | 629 (623 to 632) | 12.9 (12.3 to 14.7) | 51 (40 to 59) | 32 (27 to 67) | **104** (87 to 217) |
| 30 | 653 (649 to 662) | 14.8 (14.5 to 17.4) | 50 (44 to 73) | 42 (35 to 93) | **143** (139 to 381) |

In a sixth pair the host withheld 300 s of CPU, and the cluster of 30 was not ready in time. That was not traced.

I expected 4% more CPU to go unnoticed. But a survivor is nearly full, and its wait follows the fixed cost of a round: a sync and a few packets, and about 25 µs of Raft for each partition that has a write.
It then leads 15 in place of 6. In the profiles that cost is spread over the library's `Step` and `Ready`, the envelope and the log, with no part above 2% of the node. It would have to fall to a fifth.

Those pairs were not run again after the later changes to a write's path, none of which was aimed at that cost.

So the default stays, and **a cluster made with defaults on three nodes still spreads over only twelve.** Several partitions in one Raft group would make more of them free, but parting them later is a split.

With `--partitions 30`, three real nodes with TLS grew to 30 under 300 effects a second, in one run. Within 30 s of the 27 starting, each node held three replicas and led one partition. All 27 were then removed again, one by one.
The audit was clean, and no healthy attempt was fenced. The 30 shared three cores, which were full from then on: the p99 was 6 s while they joined and about 0.2 s afterwards. So this shows where the leaders go, and not what growth costs.

One run on 30 machines of three cores shows that. Three nodes with `--partitions 30` carried the whole fleet through relays, at edc78de1, and 27 more started at once. The audit was clean, and no healthy attempt was fenced.

| | The 20 s before | The 30 s after | The next 50 s |
| --- | --- | --- | --- |
| New work's p50 and p99, ms | 188, 500 | 99, 1,655 | 34, 169 |
| Nodes that lead at its end | 3 | 28 | 27 |

Each of the 30 led at some time. The three that led nothing at the end had found themselves sick, on hosts that withheld up to 1.7 cores. The first three nodes were full, and shed 1,637 requests while their replicas were copied.
