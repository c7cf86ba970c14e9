# A relay on the workers' machine

With a relay on each of the workers' machines, one cluster of 30 carries twice what it did, and [77 to 89%](#the-release-on-thirty-machines) of what ten of 3 do. On 300 nodes the fleet's median wait falls from 47 ms to 29.
The goal of 80% held in two runs of three, and that for the p99 is missed. Workers without a relay gain nothing. [Where the time goes](where-the-time-goes.md) has the runs on 300 nodes.

## The problem

One cluster of 30 carried 62 to 65% of what ten of 3 did, and the nodes did the same work in both. [The difference was packets](where-the-time-goes.md#the-question-for-thirty-machines).
A worker that makes 300 writes a second sends 100 to each of 3 leaders, and they share packets. It sends 10 to each of 30, and none do.
On 300 nodes the brief's worker cannot pay for a connection to each leader, so every write took a third hop through its home. That was the largest row of the median.

No change inside a worker can help, since it has nothing to put into the same packet. A machine with 100 workers has.

| Design | Why, or why not |
| --- | --- |
| Everything through the home | The floor's own program loses three quarters of its rate that way, and 9 to 21 ms of its median. |
| Tasks named so that a worker needs few leaders | The user names the tasks, and any worker may retry any of them. |
| A node with no replicas on each workers' machine | It would put a node's certificate beside the agents, and workers would go on dialling the leaders. |
| Clients in one process share their connections | It would flatter the generator, whose workers stand for separate processes. |
| **A relay that looks like a cluster of one node** | Built. No SDK changes, and the nodes do not know of it. |

## The design

- **It has no key and no state.** Each key's workers share one `client.Uplink`, which is the Go SDK's routing and failover. A relay that is killed costs its workers a dial.
- **It sends each operation once.** After a node's failure the worker gets `unavailable` and sends it again, at the price of a round trip on loopback. So the SDKs' rules for resends, waits and late grants stay in one place.
- **A recovery must outlast it.** A client remembers the cluster's generation, so that nodes which missed a recovery turn it away. So the relay ends its workers' streams whenever the generation changes, and believes a worker that knows a higher one.
- **A busy connection leaves a gap between its messages,** which is a share of a Commit's time. The slower the cluster gets, the fewer packets it is sent. Direct workers do the opposite: a write of over 40 ms costs an acknowledgement, and one of over 70 ms a keep-alive.
- **Renewals are split by leader, and wait for a common beat.** They share packets and not requests, since one bad attempt fails its whole request.

Workers do not fall back on the nodes when their relay is away. Every dial fetches the routes, so a worker that knew a node's address would leave the relay for good.

## The questions for many machines

With a relay on each of the workers' machines, does one cluster of 30 carry 80% of what ten of 3 do, and what limits it then? Does the fleet come within twice the floor?
One machine cannot say: 30 nodes need 60 cores, and a packet on loopback costs a fraction of one between these machines. We use 30 machines of three cores, and 20 of eight for the workers and their relays.

Does the relay remove the hop through a home on 300 nodes, and the dials that never end? When they are overloaded, does the queue now stand where a node can shed it?
300 idle nodes take 15 of one machine's cores. We use 100 machines of seven cores, and 20 of six for the workers.

Each question took two clusters: one to find the hard cases, and one to run the goals in turn with the build before. The [method](where-the-time-goes.md#method) is as before. Each of the 20 relays carries 100 workers.

## On thirty machines

The load is `throughput.json` from 2,000 workers, in steps of 10 s. The runs alternated on the same machines, whose median host withheld under 0.1 of a core and whose worst withheld about 1.5.
All 14 audits were clean, and no healthy attempt was fenced. The median generator's machine had two idle cores or more, and 99% of trips began within 26 ms of their time.

| The most that was carried, thousands of effects/s | One of 30 | Ten of 3 | Ratio | Packets/s from a node of the 30, and of a 3, at 90,000 |
| --- | --- | --- | --- | --- |
| Direct workers (7c35ee61), twice | 78; 89 | 151; 148 | 52%; 60% | 19,100; 13,800 |
| Relays, with a gap of a quarter of a Commit (b43ed2b6), twice | 172; 174 | 232; 225 | 74%; 77% | 6,700; 4,200 |
| **With a gap of half** (45d114e1's relay), three times | 180; 187; 187 | 232; 235; 236 | **78%; 79%; 79%** | 5,600; not counted |

**The goal of 80% is missed,** narrowly. The highest step offered 252,000, at which both shed work and both were still rising, so their limits are a little higher.
Past its limit the direct cluster fell to 86 and 90% of its most. With relays it did not fall.

| The median, and the p99 of the median cluster, ms | One of 30 | Ten of 3 | The p99's ratio; the goal is 2 |
| --- | --- | --- | --- |
| Direct, at 90,000 | 262, 1,622; 257, 938 | 93, 189; 79, 168 | 8.6; 5.6 |
| A gap of a quarter, at 90,000 | 108, 602; 99, 241 | 61, 142; 60, 122 | 4.2; 2.0 |
| A gap of half, at 18,000 | 54, 206; 48, 131; 49, 126 | 44, 80; 41, 76; 44, 96 | 2.6; 1.7; 1.3 |
| At 90,000 | 112, 317; 107, 365; 104, 270 | 82, 176; 69, 124; 70, 136 | 1.8; **2.9**; 2.0 |
| At 126,000 | 137, 729; 141, 1,098; 131, 512 | 107, 310; 95, 168; 99, 186 | **2.4; 6.5; 2.8** |

**The goal for the p99 is missed too.** Each node has 3% of the work, so the slowest one sets the p99 of the 30, while the median of ten clusters leaves it out.
From 126,000 on, a node that had lost a core shed work, or handed its leaders to two peers that then did.

The longer gap gains the 30 about 6% of their rate, and adds 15 to 40% to the small clusters' median. I kept it, since a relay is for large clusters. There it added under a tenth from 90,000 on, and about a fifth at 18,000, after a shorter warm-up.
It took a third of the relays' packets away at 90,000, but only an eighth at the limit.

An earlier pair, with the first relay on much busier hosts, had carried about 197,000 and 200,000. Its time limit ended 22 of the 40 generators before their audits, so it counts for nothing.

| The fleet on 30 nodes, of which 4 are frozen for 30 s: p50, p99 | Direct (7c35ee61) | Relays (b43ed2b6) | The p99 over the floor's |
| --- | --- | --- | --- |
| The floor with four writes, three times: from 100 workers a machine, and from one | 20; 105 to 138 | 19 to 20; 88 to 114 | |
| Five calm minutes | Not run | 27, 89 | 0.9 |
| The 30 s before the loss | 37, 206 | 28, 118 | 1.1 |
| The 30 s after it | 39, 136 | 33, 177 | 1.7 |
| The 30 s after the return | 31, 124 | 31, 99 | 1.0 |
| Every partition served again, s | 0.25 | 0.29 | |
| 99% of the orphans were resolved, s | 8.2 | 8.1 | |

Each is one run, and those p99s mostly say which hosts were starved just then. On these hosts the direct fleet was within twice the floor too. The first relay, on busier ones, had 1.4, 1.4 and 1.8 times the floor's p99.
In the five calm minutes 12 of the 120 partitions changed their leader, so **the goal of 2% is missed**. It had been 33. Each of the five verdicts of sickness fell on a machine that had just lost 1.5 to 1.9 of its three cores.

## The question for the last fifth

Which packets does a node of the 30 send that one of a 3 does not, and do fewer of them close the gap? On one machine, three nodes at 9,000 effects a second sent 1.04 messages of answers for each one of requests from 2 relays, and 1.12 with 20.
So answers already leave together there. But a packet on loopback costs little, and the relays' gaps were a quarter of those at the limit. We use the same 30 machines of three cores and 20 of eight, count each kind of packet, and try each change alone.

### Two trials that gained nothing

Both are in b70b6cb9, and were taken out again. Each row is one run, in this order, with clean audits. Rates are in thousands of effects a second, and packets are those that the median node sends in a second at the last step.

| | Carried of 288 offered | Of 380 | p50 at 18, ms | Answers | To peers | Acknowledgements | Calls between nodes, in all |
| --- | --: | --: | --: | --: | --: | --: | --: |
| One of 30 | 238 | | 49 | 2,900 | 2,200 | 1,700 | 36,000 |
| Ten of 3 | 279 | | 46 | 760 | 1,800 | 1,100 | 9,500 |
| 30, with 12 ms between a stream's answers | 238 | | **74** | 2,000 | 2,400 | 1,700 | 36,000 |
| 30, where a partition whose chores are all asleep reports seldom | 243 | | 40 | 3,000 | 2,300 | 1,800 | 36,000 |
| Ten of 3 | 273 | **318** | 48 | 910 | 1,300 | 900 | 6,500 |
| One of 30 | 234 | **254** | 50 | 3,500 | 2,100 | 1,700 | 37,000 |

- **Gathered answers** took away a third of the answers' packets, but only 4% of the tunnel's CPU. They added 25 ms to a light load's median.
- **I was wrong about the reports.** The change removed none that we could count. Calls between nodes grow with the load, from 7,000 a second at 18,000 effects to 36,000, so they do not come from the calm beat.
  They are probably those of storms, in which each of 120 partitions reports ten times a second. I did not slow those: they protect providers, and the trackers' work was under 1% of a node's profile.
- **The limit is the slowest trios.** At 288,000 offered, 14 of the 30 nodes shed over 500 Begins a second, while the others answered a Commit in 14 to 46 ms. In the ten clusters, two nodes shed as many.
  At 380,000, all but the node took 1.0 of a machine's three cores under one of 30, and 0.8 under ten of 3. The node then used 1.2 cores, against 1.3. So on these machines a node does not have two cores of its own.

## The question for the release

Do the goals hold on the release's build, three times in turn, with a step past the limit of both arrangements? We give each of the 30 machines a fourth core, so that the tunnel need not take the node's two. That was decided before those runs, and the pair above stands as the result for three cores.
A second cluster, of 100 machines of seven cores, then runs the brief's 300 nodes on that build.

### The release, on thirty machines

The build is ac942c6c, with relays. The runs alternated, in steps of 10 s that offered 18, 90, 180, 300 and 420 thousand effects a second. The hosts withheld 0.2 to 1.1 cores from the median machine, and about 2 from a tenth of them.
All six audits were clean, and no healthy attempt was fenced. The median generator's machine always had 1.7 idle cores or more, and 99% of trips began within 80 ms of their time. Three of the 120 generators' runs failed their own check of lateness.

| Three runs of each | One of 30 | Ten of 3 | Ratio | The goal |
| --- | --- | --- | --- | --- |
| The most that was carried, thousands/s | 268; 237; 272 | 319; 307; 304 | 84%; **77%**; 89% | 80%. **Missed once.** |
| Carried at 300 offered | 247; 234; 232 | 277; 269; 252 | | It sheds, and keeps 90%. Met: the rate did not fall at 420. |
| p99 at 18, of the median cluster, ms | 309; 352; 635 | 166; 114; 129 | 1.9; **3.1; 4.9** | Twice. **Missed.** |
| At 90 | 428; 659; 643 | 349; 295; 302 | 1.2; **2.2; 2.1** | |
| At 180 | 1,679; 1,114; 3,031 | 464; 368; 680 | **3.6; 3.0; 4.5** | |
| p99 at 90, of all ten clusters together | | 590; 375; 494 | 0.7; 1.8; 1.3 | |

The ten still gained 14 to 21% in the last step, and the 30 gained 1 to 17%. So both limits may be higher, and the ratio at the limits may be lower than these.
The last row shows why the p99 is missed below the limit: the median cluster leaves the starved machines out, and one cluster of 30 cannot. The fourth core did not raise either rate beyond the noise, on hosts that withheld more.

| The fleet on 30 nodes, in one run, of which 4 are frozen for 30 s | p50, ms | p99 | The p99 over the floor's middle run; the goal is 2 |
| --- | --- | --- | --- |
| The floor with four writes, three times, by its median generator | 25 to 36 | 109; 103; 134 | |
| Five calm minutes | 34 | 182 | 1.7 |
| The last 30 s of those | 26 | 134 | 1.2 |
| The 30 s after the loss | 44 | 190 | 1.7 |
| The 30 s after the return | 29 | 142 | 1.3 |

Every partition served again after 0.21 s, and 99% of the orphans were resolved in 8.1 s. The audit of 2.4 million effects was clean, and no healthy attempt was fenced. A noisy host raises the floor too: on quiet ones, without relays, these ratios were 2.2 to 3.9.
In the five calm minutes, 24 of the 120 partitions changed their leader, so **the goal of 2% is missed**. All six verdicts of sickness fell on machines that had just lost 1.4 to 2.4 cores. One verdict alone moves 3.3% of the leaders.

## The overload that no node sees

The first relay (74ac9f5b) ran each operation on a goroutine. On 300 nodes it carried 182,000 effects a second, where direct workers had reached 108,000. But the nodes were half idle and shed nothing: the workers' machines were full.

One of the 20 then collapsed. It had 10,000 live attempts, and its rate fell from 6,600 effects a second to 500 *after* the load had ended. Another had 37 healthy attempts fenced.
Once a step takes over a third of its lease, it needs renewals. Each was split into a goroutine for each leader, and sent again after half a second, so they took the CPU from the writes that would have ended those steps.

I reproduced that on one machine, with a relay that shares its core with busy loops. The load rises from 600 effects a second to 4,800 for 12 s. Each cell is one run, and has the rate in each 2 s from then on, until the backlog has gone or the run's 26 s are over.

| The relay | With a quarter of a core | With a twelfth |
| --- | --- | --- |
| A goroutine for each operation | 2,500, falling to **420** | Not run |
| Callbacks, and no shedding | All 4,800 | 2,000, then **none** for 6 s; 3 attempts fenced |
| The first door (c0184222) | All 4,800; it shed nothing | 1,400, then **none**; at the time limit the audit found 1,074 unfinished steps and one stray |
| A door that stays narrow, and cuts the rate that it sees | Not run | 2,200, falling to 540; none fenced |
| A door that remembers the full rate (b43ed2b6) | Not run | 1,000 to 3,900; none fenced |

- **Callbacks doubled the rate,** since there is no stack, context or timer for each operation.
- **The door** sheds only Begin and SetTask. It narrows when most answers have taken over 300 ms for half a second, with over 512 on their way. The second condition keeps a distant cluster from being taken for a queue.
- The first door did harm. A starved relay reads its workers and its nodes by turns, so some periods had no refusals and few answers. The door took that for calm, and let 1,700 Begins in at once. My model of a queue had passed, since it was served evenly.
- The second cut its limit to a share of the Begins that were answered, which it had itself just lowered.

The host's speed varied between those runs, so they show which designs collapse and not what each carries. With the last door the queue still reaches about twice its target.
On 300 nodes the last relay carried 220,000 effects a second with no collapse. Those machines had eight cores, and the run does not show whether a door narrowed.

## Tests

| What | Where |
| --- | --- |
| The beat, the door, and the dividing and joining of renewals | The shipping code runs in the simulator's seeds from 37,000,000,000, under relays that are killed, frozen and congested. The model holds a joined renewal to all that it demands of a node's, and catches three planted bugs within 23 seeds. |
| Sending once, the gap, and late copies from a relay that wakes | A stand-in in the same seeds. The real streams have goroutines and sockets, so `client/relay_test.go` tests them against fake nodes. |
| A recovery that outlasts a relay | Only `client/relay_test.go`, since the simulator has no API server to check generations |
| Two relays that are killed or frozen in turn, and a worker with none | Four conformance scenarios, which CI runs in every SDK |
| All other scenarios through a relay | CI runs them in Go, with `CONFORMANCE_RELAY=1`. They passed once in the other SDKs. |
| The audit | A test of `wayfarer` kills one relay and freezes another about every second. |

The first run through a relay in CI found [SC21](bugs/SC21-a-relay-always-told-of-a-crowd.md), which earlier runs had passed by chance.

In five earlier runs of `wayfarer` on five nodes, two relays were each killed twice and frozen twice, for a second. Four of the runs also had random faults of the nodes. All audits were clean, and no healthy attempt was fenced.

Sending random requests through a relay found [SC20](bugs/SC20-a-spelling-ends-the-stream.md).

## Not built

| Idea | Why not |
| --- | --- |
| A write counts as a renewal | The fleet's attempts are renewed while they think or call, and make no writes then. By arithmetic it spares 15% of the renewals. |
| A direct worker's renewal rides in the packet of its next write | Renewals are 16 to 20% of the clients' messages on three nodes, and those are 40% of a node's CPU. Half would find no write in time, unless they began earlier and so came more often. By arithmetic that leaves 3 to 4% of the CPU, for a change to three SDKs and to the leases' slack. |
| Later keep-alives for direct workers | By arithmetic, 8% of the rate of 30 nodes. It would break the promise of a message every 100 ms. |
| All of a machine's workers renew on one beat of a third of a lease | On 300 nodes that is a sixth of the renewals' packets, in bursts that would hold the relay up for longer than its writes' p99. |
| One processor for the relay | It took 30% less CPU at 300 effects a second in one run, and doubled the p99. |
| 30 partitions by default | [It costs three nodes 40% of their p99](partitions.md#thirty-for-three-nodes), which is the product's main number. That cost is Raft's, for each partition with a write in a round, and nothing here has lowered it. |

## What is left

I stopped here, since neither trial gained more than the noise, and two runs of one build differ by a seventh.

| From one of 30 to ten of 3, at the limit | Distance | How we know | What might close it |
| --- | --- | --- | --- |
| Packets | A node of the 30 sends 7,200 a second, and one of a 3 sends 3,000. Its tunnel takes 0.38 of a core, against 0.25, and an effect takes it 14% more CPU. | The sockets' and machines' counters, in the first pair of the release | Fewer machines to talk to. Gathering answers did not. |
| Calls between nodes | 38,000 a second against 6,000. They cause much of the 900 further packets to peers. | `peer_messages_total`. That they are storms' reports is a guess. | The generators have 80 providers, where the brief has 4. |
| Renewals | Six times as many, since each is divided among the leaders | `operations_total` | Longer leases |
| Starved machines | The p99, and most of the spread between runs. A tenth of the machines lost 1.4 to 2.3 of their four cores. | Stolen time, and each node's shedding | Moving their replicas, so that the load goes to more than two peers |

A relay takes 1.7 ms of CPU for each effect of the fleet, or half a core, and 0.2 ms at the limit. That is about as much as its workers take.
