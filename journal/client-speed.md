# What a step costs its client

The goals, for [steps of one call](one-call-steps.md) at a fencing provider: 2,000 a second from one Python process, 5,000 from one TypeScript process, and a lone caller within 1.5 times its floor.
`bench/clients.sh` times every client, and `go run ./bench/bare` the floor.

## Figures

All three goals were missed. These are medians of three runs of 1 to 4 s, in turn with 0.6.0 (67eef9a), which used `ledger.run`. Three nodes shared the disk of a 32-core machine.
Its host was busy during two of the three new runs. The third had 1,235, 1,417 and 4,822 steps a second, and 5,208 with 256 callers.

| 0.6.0 → now | Python, threads | Python, asyncio | TypeScript | Go | JSON |
| --- | --- | --- | --- | --- | --- |
| Steps a second, 64 callers | 648 → 959 | 254 → 1,198 | 3,061 → 3,940 | 10,833 | 6,705 |
| With 256 callers | | | 2,734 → 4,150 | | |
| One caller, ms | 6.3 → 3.3 | 6.4 → 3.2 | 5.3 → 3.3 | 2.0 | 2.5 |
| With a string of 100 KB | 11.1 → 7.0 | 11.9 → 6.8 | 12.9 → 8.4 | 4.9 | 11.2 |
| With 100 KB of records | 35 → 21 | 35 → 24 | 36 → 17 | | |

The floor is 1.05 ms, taken as two thirds of three bare replicated syncs. So a lone caller waits 1.9 times that in Go, and about 3.1 times in Python and TypeScript.

| Each change below, in µs of CPU a step, with all versions running side by side | Before | After 1 | After 2 |
| --- | --- | --- | --- |
| TypeScript. Its change 3 has no figure of its own. | 930 | 639 | 566 |
| Python, asyncio | 1,053 | 1,001 | 852 |
| Python, threads | 1,366 | 1,362 | 1,242 |

## TypeScript

I had suspected the copying between its two threads. The profile showed three habits of V8 in Node 20:

1. An object literal with getters gets a layout of its own. Building claims took 15% of the caller's thread, and the collector 28%. Claims and grants now share their getters (`getters.ts`).
2. `{ ...a, b }` was slow wherever `b` is a new field. The objects of a request now name their fields first.
3. Finished requests outlived the young generation. The likely cause is that a Map keeps its past tables, and their values. With `table.ts`, the collector's share of the network thread fell from 15% to 6%. On the caller's thread it hardly moved.

## Python

The profile is flat, with about 1,000 function calls a step.

1. Each id was a system call, which hands the interpreter's lock on. In 3.11, `cached_property` also takes one lock for all instances.
2. What is the same for every call of a tool is now worked out once.

Taking Begin's grant without a place in the order of parallel calls gained nothing that I could measure, and was not kept.

## Large payloads

I had tuned on one string. The worst gap was on a list of 1,560 small objects, of 100 KB: in both SDKs a step took over twice as long as with a string of that size.
A receipt was decoded up to three times, and in TypeScript encoded twice. Each now decodes it once less, and TypeScript stores the receipt's bytes as the result.

## The adapters and the proxy

What each adds to the plain SDK, in ms, on a busy machine. Each is one run, but for the proxy's median of three.

| | 256 bytes | 100 KB | Two calls a turn: 256 bytes | 100 KB |
| --- | --- | --- | --- | --- |
| OpenAI Agents, a call | 1.3 | 1.2 | 1.6 | 2.4 |
| Pydantic AI, a call | 1.6 | 1.5 | 1.5 | not timed |
| LangGraph, a call | 1.4 | 2.3 | 2.8 | 3.3 |
| Temporal, a call | 0.2 | 0.3 | 0.5 | 0.3 |
| Vercel, a turn | 0.1 | 0.3 | 4.5 | 6.6 |
| MCP proxy, a call (200 bytes) | 2.3 | 5.5 | | |

## Where the rest goes

| | Share of a step's CPU | What could be done |
| --- | --- | --- |
| Python's collector, going over steps that are alive | 18% | Fewer objects for an attempt. A library should not tune the collector for its host. |
| Waking a blocked Python thread, three times a step | About 30%, with threads | One job for Begin and the call would save one of the three. It must stay right when a signal handler raises in between. |
| TypeScript's collector | 36% of the caller's thread, with 256 callers | Fewer promises and closures for a step. |
| Copying between TypeScript's threads | About 10% of each | Pass encoded bytes. |
| Echoes | Four of the six payloads that a step moves | A grant and a commit repeat what was sent, and the result repeats the receipt. |
