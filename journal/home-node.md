# A worker connects to one home, and dials when that pays

A Go client used to dial every seed at once, and every leader that it met. It also fetched the routes every 10 s, on a further connection. When about 900 workers
are replaced after a rack's loss, that is some 2,700 dials on three nodes, and 25,000 handshakes on 30. On 300 nodes a fleet never recovered from it.
In `fleet-secure.json`, 94% of the slowest 1% began 5 to 8 s after the loss, when the new workers and the retries arrive. The failover itself was not among them.

The opposite, sending everything through one node, triples the packets. In a model of 30 nodes that cost three quarters of the capacity. A prototype on three nodes
had found a p99 of 79 to 168 ms when dialling every node, against about 60 when dialling one first. Fetching the routes by the clock had raised its calm p99 from under 20 to 63.

## The rule

A new connection costs a node 0.77 ms here, of which 58% is the TLS handshake. That is worth about a dozen forwards. So a client dials a leader
after ten requests for it in a minute. Renewals do not count, or two attempts would be enough. `client/connections.go` has the rest.

Each row is one run, with TLS, 700 workers, `--scale 0.35` and 12 s after the loss. The machine had a load of 60 to 150. The variants differ only in constants:
"direct" dials after one request and in parallel, and "home" never dials for a leader's sake. All audits were clean, and no healthy attempt was fenced.

| Nodes | Workers dial | p50, ms | p99 before | p99 after | p99.9 after | Nodes' cores in calm |
| --- | --- | --- | --- | --- | --- | --- |
| 3 of 2 cores | direct | 15 | 37 | 135 | 362 | 2.8 |
| | when it pays | 20 | 126 | 126 | 281 | 2.7 |
| | home | 16 | 43 | 83 | 204 | 2.9 |
| 9 of 1 core | direct | 11 | 54 | 713 | 946 | 5.2 |
| | when it pays | 7 | 45 | 61 | 313 | 4.9 |
| | home | 28 | 60 | 220 | 412 | 5.2 |

On three nodes the noise is as large as the differences: the 126 before the loss was three slow seconds with idle nodes. On nine, the mixed rule won on every count.
More nodes did not fit the machine.

## What else changed

| Change | Gain |
| --- | --- |
| The watchdog looks every 100 ms, and every 20 only at a link in doubt. A parked poll had kept it at 50 looks a second. | From 42 to 13 s of the generator's CPU in a run |
| Routes come with each dial, and when an answer names an unknown member. | Up to three connections fewer for each worker. Not timed alone. |
| A node's `quiet_ms` shows that it is crowded. A worker then parks one poll for each provider, not two, and spreads its first and its resent polls over 2 s. | Half the parked polls. Not timed alone. |
| A poll is added only when one was answered within a second. Before, one was added for every batch in progress. | Not timed alone |
| A node that is reported as silent gets an empty renewal, so it is left before a caller has to wait for it. | Not timed alone |
| The renewer sees to late grants, in place of a batcher of their own. | 60 lines fewer |

The spread has a price. In a crowded cluster, a provider that only one worker serves waits up to 2 s longer for its chores after a failover.
A lone caller is no slower: 3.4, 3.6 and 2.5 ms a step, against 8.1, 3.6 and 3.0 in turn.

After these changes and the nodes' own, requests in the new workers' second waited 60 to 110 ms, where they had waited 300 to 2,250. In the last two runs
that second held 13%, and then under 1%, of the slowest 1%. The rest was a failover that no suspicion had hastened, and humps at the period of the nodes' collections.

## Wrong guesses

- After a failure the client took the best other link, oldest first. A new test showed it going back and forth between two nodes that were both cut off. It now goes round all.
- A standby was hurried after 150 ms of silence, whatever `Silence` said. A client across a long round trip would have done that at every request. It is now half of `Silence`.
- The first full run after the change was far worse: a p99 of 19 s against 3. At half the load, old and new in turn gave 1.1 and 1.6 s after the loss, and 297 and 92 ms before.
  The host had been saturated. On three nodes this change alone does not shorten the tail, which needs spare CPU at the nodes.

## Left

- **Renewals that ride on requests.** A connection's renewals already share one message. They must not go later, since that shortens the pause that a worker survives.
  Going earlier would save 1.2 of a worker's 13 messages a second, and add a tenth to its renewals. By arithmetic that gains under 1%, so it was not built.
- **Decisions in `Finish`.** A step with a note and no effect takes two writes, which are 9% of this fleet's. It was built for Go in about 20 lines, and left out, since it is new API for all three SDKs.
- **A dial that is hedged needlessly.** A client cannot tell a frozen node from a queue of handshakes, so after 100 ms it dials a second. That one becomes its standby, but adds to the rush.
- A seed that is another name for a member is not known to be one, so such a client keeps three connections.
- Python and TypeScript followed [later](lean-python-and-typescript.md).
