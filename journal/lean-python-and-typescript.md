# Python and TypeScript get Go's connection

Both dialled every address that they were given, over HTTP/2, and TypeScript five more. One Python process did about 500 steps a second. They now follow
[Go's rules for a home](home-node.md), on the upgraded connection. All figures are from a 32-core machine with a load of 30 to 110, so trust the ratios.

## A proxy that passes no upgrade

The released guides asked for a proxy that carries HTTP/2 streams, and such a proxy need not pass an upgrade.

| Option | Why not, or why |
| --- | --- |
| Keep HTTP/2 as a second transport | It keeps the libraries, their time to import and two ways to stream. |
| An option, as in Go | A program behind such a proxy would stop at the upgrade. |
| Plain calls, when the upgrade is answered with anything but 101 | Chosen. The routes and the `Review` calls need plain calls anyway. It has no heartbeats, so silence takes 3 s to notice. |

Python uses `h11`, and TypeScript Node's own `http`. TypeScript had kept a leader for each recent task, so every Begin was forwarded. It now hashes the name.

## One Python process

`sdk/python/bench/rate.py`, asyncio, 64 steps at once, old and new in turn:

| Change | CPU a step, against the old code in the same minute |
| --- | --- |
| The upgraded connection alone | 0.76 |
| And: no timer for a request, no `asyncio.timeout` for a wait, hand-overs that share a wake-up, fewer generator contexts. Not timed one by one. | 0.52 |
| And: no cycles, so that an attempt is freed without the collector | 0.41 to 0.52 |
| Posting a job's end from its own coroutine, and two smaller things | About 5% less, within the noise. Not kept. |

That made 1,250 to 1,360 steps a second, against 590 to 690. The goal of 1,500 was not reached. With 64 blocking threads it is 800 to 1,070, against 380 to 630:
each of a step's four hand-overs wakes a thread, which must then wait for the interpreter's lock.

I had expected most of the gain from dropping HTTP/2, and then from encoding. But encoding a request takes 3 µs. The cost was 1,640 function calls a step, most of
them asyncio's, at about a microsecond each on an interpreter built without optimisation. The second row left 1,090. The collector had found 45 objects a step in cycles, which a lease
in the renewer's heap kept alive into the oldest generation.

| What is left of about 780 µs | µs |
| --- | --- |
| The collector, going over steps that are still alive. A library should not tune it for its host. | 130 |
| The caller's thread, with the benchmark's own work | About 200 |
| The SDK's thread. No function of it takes over 7%. | The rest |

A start, up to the first answer, went from 0.38 to 0.59 s to 0.28 to 0.42. The protobuf runtime's import is nearly half of what is left. TypeScript's went from 0.60 to 0.38 s, and its
rate stayed at about 2,700 steps a second.

## 200 processes and a frozen node

`bench/silentrack`, on three nodes without TLS, with six cores for the nodes and six for the workers. No worker failed or was fenced. Each row is one run, in ms.

| Workers | Steps a second each | Calm p50 | p99.9 from the freeze on |
| --- | --- | --- | --- |
| Python, with two timers of 20 ms, on four cores | 4 | 306 | 777 |
| Python, looking at links once a heartbeat | 4 | 8 | 473 |
| The same, with a later build of the nodes | 4 | 7 | 114 |
| TypeScript | 4 | 436 | 1,102 |
| TypeScript | 1 | 11 | 140 |

In the first row the workers' cores were full before any fault. I did not find the cause of the second row's tail: it did not come back. Nodes began to tell idle streams of a silent member at about that time.
TypeScript at four steps a second also fills its cores. A process that has run few steps has had little compiled, and takes 11 to 15 ms of CPU for each, against 0.75 when warm. It took 17 before.

## Each call

`bench/calls`, medians in ms with one caller, the better of two runs:

| | Go | Python | TypeScript | Go as JSON |
| --- | --- | --- | --- | --- |
| `begin` | 0.9 | 1.6 | 2.0 | 1.6 |
| `perform`, 256 bytes | 1.9 | 3.2 | 4.1 | 3.2 |
| `perform`, 100 KB | 4.0 | 5.9 | 6.7 | 10.4 |
| `standing`, 100 KB | 1.0 | 1.4 | 2.0 | 3.6 |

The other calls have like ratios. No call of Python or TypeScript stands out: each pays for two more threads that must wake. The worst gap is JSON's, on large payloads, and was left.

## Left

- The three SDKs grew by about 400 lines, of which 190 mend wrong answers. What could go needs the ledger to take it over: judging whether a person's settlement was recorded,
  and remembering a refusal across a pause. Each is written three times.
- In a crowded cluster, neither puts off a new worker's first poll, and TypeScript still parks two.
