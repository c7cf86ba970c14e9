# When a whole fleet reconnects

## The problem

A load balancer restarts, and 40,000 workers with leases of 5 s lose their connections. Shortly before 0.3.0, six nodes then fenced 47,683 healthy attempts, and took about a minute to recover.
That was over a slow test network, on which a node made 80 handshakes a second. The generator could not repeat it on one machine: it had no such event, and one process may open only 20,000 files.

So `wayfarer` got the event `disconnect`, and now spreads a fleet over processes. With the earlier SDK, no run on loopback reached its report. On a quiet 32-core machine the fleet used up
all 28,000 ports towards a node. With 6,000 workers and three nodes on one core, it used up 20,000 files for each 3,000 workers. Both show the cause: **clients took a line of handshakes for a frozen node.** Each
dialled the next node after 250 ms, gave a dial up after 3 s, and closed a new link after 300 ms of silence.

## What a handshake costs

Medians of 1,000, in µs of computing, with Go at both ends on a shared machine:

| | Node | Client |
| --- | --- | --- |
| Full, with X25519 and ML-KEM | 391 | 558 |
| Resumed (kept) | 350 | 407 |
| Full, with X25519 alone | 305 | 380 |

We expected resumption to be the cure. It saves the node a tenth, since TLS 1.3 repeats the key exchange, and a P-256 signature is cheap. All three SDKs resume anyway, since it takes a few lines.
Nodes share no ticket keys: a secret for the whole cluster is not worth a tenth. Nor is a fifth worth giving up ML-KEM.

So the number of handshakes matters more than their cost. The least is 6,700 a node, which is 2.3 s of one core.

## What was tried

| Design | Result |
| --- | --- |
| Leases overrun behind a line; light workers keep no standby; the first redial has 3 s to itself | 40,000 workers still used up the ports. After those 3 s all that were still waiting went back to turns of 250 ms, at the same moment. |
| A third dial ends the oldest | Dropped unrun. A client 400 ms away would never finish a handshake. |
| **The same as the first, and a reset client is patient for 15 s** | Below |

Patience stretches every limit that a line can trip: the turn of a dial, its timeout, and the limit of silence. It also puts off standbys and leaders. It begins only if a link that had lasted is reset, it was the last, and
the cluster is crowded. Its price is that a second failure within those 15 s is noticed after 1.2 s, or 3 s for a dial.

Without standbys, a calm node of the 40,000 used 1.49 cores in place of 1.63, in one profile each. The other parts were not timed apart.

## Which leases to prolong

A worker waits at its home, and its attempts are at any leader, which may never have heard of that home.

| Option | |
| --- | --- |
| Only at the node with the line | Misses five sixths of the attempts on six nodes. |
| Pass a deadline from node to node | Each hop adds its delay, so in steady traffic the word would circle for long. |
| Write it to the directory | Needs a Raft write at the worst moment, and partitions must serve without the directory. |
| **Two hops, by way of the directory's replicas** | Every node asks one of those for news each second already. |

A fixed extension would delay the orphans of every rack loss, whose replacements form a short line. So the overrun is twice the time that the line has stood. It applies even if another request waits on the task, or a duplicate delivery would fence a
healthy attempt. The bound of 15 s leaves 10 s of the 30 in which orphans must be resolved. It is also all that a stranger gains by keeping a line up.

## Results

`crowd-reconnect.json` with TLS, on six nodes of two cores of a quiet 32-core machine. The first two runs have trips of two steps, so that the peak is reached sooner, and one event. The third has whole trips, with its events at 45 and 67 s. All audits were clean.

| Run | Workers that died | Healthy attempts fenced | Worst second's p99, ms | Last second with a p99 over 120 ms | 99% of claims resolved, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 4,755 | 0 | 3,555 | The 6th | 15.0 |
| 2 | 4,982 | 0 | 3,342 | The 6th | 14.9 |
| 3, first reset | None | 0 | 5,407 | The 6th | |
| 3, second reset | 4,676 | 0 | 4,063 | The 6th | 15.2 |

A calm second's p99 was 26 to 61 ms. With 6,000 workers and three nodes that share one core, the line stood for 10 s. None was fenced, and the claims were resolved in 27.7 s, which is what the bound allows.

## The distance that is left

The line stood for about 3.5 s, with 5,900 workers in it at each node. From one node's profile:

| | Seconds of CPU |
| --- | --- |
| The key exchange | 1.9 |
| The rest of TLS | 1.4 |
| Two HTTP requests and the stream's start, on the other core | 1.4 |

Handshakes take turns, so the first two rows are the line. Two at once would halve it, and stall the workers that are connected.
