# Relays, pushed failover, and a fleet on 300 nodes

Two things were known to fail. One cut link between nodes left claims unchecked, and failed the tasks that its far end led. And 2,000 workers on 300 nodes
had never come back from a rack's loss: in the last try 38,315 steps stayed unfinished and 16,546 healthy attempts were fenced, after the dead workers'
replacements had dialled every leader. [Homes](home-node.md) were meant to cure that, but had not run on more than nine nodes.

## Relays

A forward now says how long its sender will wait. A follower that gets one passes it to its leader, once, and the answer names that leader.

| Question | Answer, and why |
| --- | --- |
| Which forwards may be relayed? | All. I first meant to mark only those whose leader was known to be out of reach. One rule is shorter, and a stale hint now costs a hop in place of a bounce and a tick. |
| When does a replica ask for one? | After 250 ms without a leader, if it hears a majority. A cut link looks like an election that never ends. At once, every ordinary failover would send its calls twice. |
| A link that is cut only towards the leader? | The node still hears that leader, so it is never silent. Calls keep away from a deaf peer too, which takes up to 3.2 s to show. |
| And if that leader is no neighbour? | I missed this. Only neighbours were asked whether they hear, so a stranger that kept talking was never called deaf. The eighth seed of a scenario showed it. A stranger is now asked while a call to it is late. |
| A stranger's silence is forgotten after 2 s | Avoiding a peer now keeps it watched. Otherwise a call would wait 300 ms to find it out again, every 2 s. |
| What if a relay takes its forward back? | The call may have landed, so a later refusal becomes `unavailable`. 1,500 random seeds missed this as a planted bug, so it has a scenario, which fails with it. |

Three virtual machines, with one link cut for the whole run, 200 workers, and 500 claims orphaned:

| | p50, ms | p99 | Orphans resolved | Audit |
| --- | --- | --- | --- | --- |
| Before | 25 | 12,550 | never | 113 strays, 125 steps unfinished |
| With relays | 36 | 75 | all in 15 s | clean |

With one end at release 0.2, all 24 writes through the new end were served, and 8 of 24 through the old end failed as they always had. My first try of that
used this release's generator, which refuses a cluster at level 1, so it showed nothing.

## Successions

A node that holds no replica needed 300 ms to find that a leader was silent, and its workers heard nothing. The successor of a lost leader now tells every node.

- **At once only where a connection stands.** Otherwise one node in each tick. An idle node of 300 has ten connections, and 290 handshakes would delay its takeover.
  I first kept that knowledge for each shard. A scenario then took over 120 ms, since the node's connection had been used by another shard.
- **Not after a hand-over.** The old leader lives, and relays. Telling everybody of every change would have `init` open 90,000 connections.
- **No term travels with it.** A wrong hint costs one relay.
- **Only homes pass it on to clients,** judged by whether most of their calls are forwarded. On 30 nodes every worker is connected to every node, and by
  arithmetic would be sent about 100 notices.
- **Routes are not pushed to workers.** `served_by` already corrects a route at its first use. A dial leaves the routes out if their version is unchanged.

## Pings and keep-alives

A parked call had both of its nodes ping each other ten times a second. A provider's owner holds polls from every home, so that grew with the cluster, and a storm's
16,000 parked retries would have done the same. Now the sender looks only while an answer is late, and after each reminder. The receiver pings one sender in turn. In the
simulator a home with a parked poll sends the owner 1.4 envelopes a second. Homes do not poll on their workers' behalf: that would need a second queue, with each worker's flags and age.

Counting one node's segments on 30 machines showed 98,000 messages to clients for 34,000 from them. The rest were keep-alives, which a node spaced out only past 200
waiting streams of its own. On 300 nodes none would ever have had that many. The count is now weighed by the cluster's size.

## Every run

All have TLS, 2,000 workers and `fleet-secure.json`, cut to 110 s unless they say "whole". Every audit was clean, and no healthy attempt was fenced, but for the run that did not end.
The floor is a program with the ledger's messages and none of its rules, renewals or TLS, sent through homes. Its figure is the median generator's p99, and ours is of all generators together.

| Nodes | Build | Loss | p50 | p99 before | p99 after | p99.9 after | All served, ms | Floor's p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30 of 2 cores | Before this work | frozen | 75 | 207 | 274 | 430 | 710 | 87 |
| | Relays, successions, fewer pings | frozen | 83 | 220 | 274 | 391 | 598 | 87 |
| | And fewer keep-alives | frozen | 64 | 289 | 272 | 432 | 713 | 133 |
| 30, set A | The same, and routes by version | power | 29 | 81 | 99 | 223 | 295 | 59 |
| | | frozen | 26 | 79 | 75 | 217 | 213 | 59 |
| | Always direct | frozen | 24 | 47 | 114 | 291 | 397 | |
| | Always home | frozen | 49 | 88 | 118 | 161 | 157 | |
| 30, set B | The SDK's choice | power | 31 | 127 | 201 | 340 | 411 | 45 |
| | | frozen | 30 | 126 | 190 | 336 | 694 | 45 |
| 3 | The SDK's choice | frozen | 179 | 176 | 6,816 | 8,913 | 2,038 | 42 |
| | Always direct | frozen | 205 | 209 | 4,981 | 7,504 | 1,480 | 31, direct |
| | Always home | frozen | 210 | 203 | 4,915 | 6,685 | 1,933 | |
| 300 | The SDK's choice | frozen | 34 | 144 | 251 | 498 | 2,640 | 127 |
| | With three seeds | power | 34 | 135 | 475 | 696 | 1,075 | |
| | Always home | frozen | 33 | 116 | 254 | 453 | 1,958 | |
| | Always direct | frozen | 22 | 58 to 78 | did not end | | | |
| 300, one machine replaced | With [sooner suspicion](suspicion.md); whole | frozen | 34 | 78 | 212 | 375 | 442 | 52 |
| | Whole | power | 31 | 78 | 232 | 494 | 471 | 52 |

- **The first 30 machines were saturated by their network.** A node took 0.5 of its 2 cores and the machine 1.4, and one host withheld three quarters of a core. Successions
  gained nothing that shows there. Fewer keep-alives took the calm p50 from about 75 ms to 55. The later machines had 4 cores, of which a node was held to 2.
- **Always direct is the quickest in calm, and fails at 300.** Its figures are the median generator's, in single seconds. Ten seconds after the loss its p50 was 6 s, and 19 of 20 generators
  then ran out of their 20,000 files. On 30 nodes it more than doubles the p99 after a loss, and always home doubles the p50. On 300 the SDK's choice is in effect always home.
- **One starved machine set the tail of the first runs on 300.** Its host withheld over half of it. After the loss its replicas were needed for a majority, and it won elections and handed
  them on. With it replaced, the floor fell from 127 to 52. Suspicion changed at the same time, so the two cannot be told apart. Nor can I say how much of the 475 was due to the three seeds.
- **Three virtual machines cannot carry this fleet through a loss,** however it dials. The two that are left stay behind for ten seconds. I did not profile them.
- In the whole frozen run, a slip in my script froze part of the rack a second after the rest. In both whole runs one generator began a second late.
- The floor for direct workers crashed once, since its generators had not connected by their start. It was run again with more time.

`throughput.json` from 2,000 workers on set B, for 20 s, as p50 and p99 in ms. Neither program kept within 50 ms at any rate:

| Effects/s | 6,000 | 12,000 | 18,000 | 24,000 | 36,000 | 60,000 |
| --- | --- | --- | --- | --- | --- | --- |
| The floor, direct | 15, 58 | 18, 67 | 22, 86 | 22, 74 | 21, 65 | 26, 88 |
| The ledger | 31, 100 | 41, 126 | 43, 190 | 40, 126 | | |

Those workers were seconds old, and dial one leader at a time, so some of their requests still went through homes.

## 40,000 workers

`wayfarer-peak.json` for 100 s without its burst, each worker with about one attempt. At 75 s every connection was reset.

On six nodes of 2 cores the workers could not even connect. For 30 s a node held 15,000 connections, and the number that had been sent a byte stayed at 705. A full node closes
its oldest idle connection, and the handshakes' line served the oldest first, so every turn went to one that had just been closed. (I read that from the code. The counts fit it.)
Two earlier runs had failed the same way. Four clusters ran side by side:

| Handshakes go | A client's third dial waits | All connected after | p50 in calm, ms | Healthy attempts fenced by the reset | Memory, MiB |
| --- | --- | --- | --- | --- | --- |
| In order | 0.5 s | never: 15 of 20 generators gave up | | | up to 1,279 |
| In order | 1 s, and later ones 3 s | never: 14 gave up | | | up to 1,053 |
| Newest first, once the line is 1 s long (kept) | 0.5 s | 21 s | 95 to 145, in one generator | 47,683 | up to 1,447 |
| The same | 1 s, and later ones 3 s | 21 to 27 s | 96 to 135, in one generator | 41,628 | up to 1,351 |

The last two audits were clean. The slower dials gained too little to tell from the machines, and were not kept. Under load a node finished about 80 handshakes a second, where
6,700 were wanted within a lease, so the reset took about a minute to get over. The floor for these workers, on other machines, had a p50 of 27 ms and a p99 of 51.

On 300 nodes the calm p50 was 34 ms, and the median second's p99 was 182. The reset fenced 6,796 healthy attempts, and the p99 was back within 11 s. The audit was clean. But six
of the 20 generators ran late, so the run failed, and each computes only three handshakes at once for its 2,000 workers. Nodes took up to 659 MiB.

## The distance that is left

| Where | Ours | Floor | What lies between |
| --- | --- | --- | --- |
| 300 nodes, calm p50 | 31 to 34 ms | 23 | Not measured apart. Renewals are about as many forwards as all other requests, and the floor has none. |
| 300 nodes, calm p99 | 78 | 52 | The same |
| 300 nodes, p99 after a loss | 212 to 232 | | The second of the failover, and then a majority of two that must wait for its slower member. The latter is a guess. |
| 30 nodes, calm p99 | 79 to 127 | 45 to 59 | Always direct had 47, so a part is requests that still go through homes. |
| 40,000 workers that reconnect | fenced | | Handshakes. Resuming TLS sessions, or holding leases while a node has a long line of them, was not tried. |
