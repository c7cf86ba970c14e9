# Traces

## The problem

A model that tried 0.8.0 as a new user saw a 15 s wait for a ticket as a slow refund at the wrong provider. The SDKs then gained a span for each wait, but a trace still could not
tell a slow disk from a queue or a failover, a client with no SDK got nothing, and the check that ended the wait was in no trace.
The write path is measured in microseconds and its loops do no I/O, so tracing had to cost nothing while it is off. Only the chosen designs were built.

## Who emits

| Option | Why not |
| --- | --- |
| Each node emits its own part | A leader's loop would call the library, every node's clock would have to agree, and a forward would carry the context. |
| Only the front door times the operation | It cannot say why. |
| The leader returns its phases in the reply, and the node that was asked emits all | Chosen. |

A phase says how long before the reply it began, so no two clocks are compared. The price is that forwarded phases show late by the reply's way back, and that a failover loses the first leader's.
The simulator's code gains a nil pointer in each request, and four checks of it. A traced request is never kept encoded, so the fast path has no other hook.
Nodes of 0.8.0 ignore the new fields, and nothing is stored, so it needs no level.

A loop hands each finished operation to a bounded channel, and a goroutine makes the spans with past timestamps. A collector that hangs fills the channel, and operations' spans are dropped whole.
The node takes its caller's decision to sample, and begins no trace itself. `--traces-to` is off by default because there is no collector to assume.

## The parent of a check

A check may run days later, in another process. A claim already stored its trace's id, but no span's.

| Option | Why not |
| --- | --- |
| Store the span's id and the sampling flag too | It changes a stored fact, needs a level, and adds 9 bytes to each claim in memory. |
| A new trace for each check, with a link | A link needs a span's id too, and the check would not be in the caller's trace. |
| Make the id from the token | Chosen. The node emits `intentledger.claim` with the first 8 bytes of the token's SHA-256, and any SDK computes the same. |

The same id lets a wait link to the claim in its way. Without the flag, a check in an unsampled trace still gets a span. If a grant's answer is lost and sent again, two spans have one id.

## What it costs

The exporter takes the program from 74.2 to 76.9 MB, and `intentledger version` from 25.6 to 26.3 ms (medians of 100 runs in turn, on a busy host).

**Off.** `RATE=6000 bench/fleet.sh`, two fleets side by side on 32 cores of an EPYC, at e5bf3599 (before) and 1f10715d (with the hooks) in turn. All twelve audits were clean. Each cell has the two fleets.

| Round | Build | CPU of an effect, µs | p50, ms | p99, ms | Seconds that the cores waited for the host |
| --- | --- | --- | --- | --- | --: |
| 1 | Before | 732, 731 | 14.8, 14.8 | 59.4, 52.6 | 55 |
| 1 | Hooks | 719, 727 | 14.0, 13.8 | 38.4, 36.8 | 176 |
| 2 | Before | 678, 670 | 27.6, 27.6 | 60.6, 60.5 | 349 |
| 2 | Hooks | 699, 692 | 17.9, 18.7 | 37.6, 38.5 | 128 |
| 3 | Before | 718, 723 | 10.0, 10.1 | 19.7, 20.0 | 9 |
| 3 | Hooks | 729, 725 | 10.2, 10.3 | 20.5, 20.4 | 2 |

The median CPU is 720 µs before and 722 with the hooks. The host disturbed the waits of the first two rounds, so their lower figures are no gain.
In the one quiet round the hooks' waits were 2 to 3% longer, which one round cannot tell from noise.

**On.** Three nodes on three shared cores of a busy host, with 3,000 steps a second of four operations each, for 8 s. Each cell has three runs in turn.

| Build | Nodes' CPU of a step, µs | p50 of a step, ms | p99, ms |
| --- | --- | --- | --- |
| Before | 755, 791, 750 | 8.9, 9.6, 7.7 | 23.2, 23.7, 18.3 |
| Off | 756, 777, 800 | 11.1, 11.3, 9.0 | 25.8, 25.2, 24.1 |
| On, with no trace sampled | 722, 800, 779 | 10.3, 10.5, 10.8 | 27.7, 23.5, 20.7 |
| On, with all sampled | 817, 837, 849 | 10.1, 10.0, 8.8 | 24.2, 24.0, 21.8 |

Sampling everything costs about 60 µs a step, or 8%, and no span was dropped. Here "off" had a higher median than "before" in all three rounds. The fleet did not repeat that, and sampling everything
was faster than "off", so I take it for the host or the fixed order of the runs. I did not prove that.

## Mistakes

- `Op` had had only its id outside the oneof. The Python SDK and one test rig took every other field for a request, and failed as they loaded.
- The Go SDK sent Begin under the caller's span and not its own, since it threw that span's context away. The test of parents found it.
- A check was meant to run in no caller's trace, and a TypeScript test said so. It now demands the claim's span, and still none of the baggage of the caller that began to serve.

Not tried: a real collector or viewer, TLS to the collector, the spans of a queue and of an outage, and a cancel's span.
