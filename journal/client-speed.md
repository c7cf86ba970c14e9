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

The later changes, which are part of 653dab8b, were timed in turn with 2ff9d371, three runs each, on a host where Python ran slower. The goals are still missed.

| 2ff9d371 → with them | Python, threads | Python, asyncio | TypeScript | Go | JSON |
| --- | --- | --- | --- | --- | --- |
| Steps a second, 64 callers | 638 → 960 | 962 → 1,348 | 4,530 → 4,519 | | |
| The worst run | 591 → 912 | 915 → 1,163 | 4,326 → 4,391 | | |
| One caller, ms | 4.7 → 4.5 | 4.6 → 4.4 | 5.0 → 5.4 | 2.3 → 2.8 | |
| Times the floor, of 0.96 → 1.07 ms | 4.9 → 4.2 | 4.8 → 4.1 | 5.2 → 5.1 | 2.4 → 2.6 | |
| With 100 KB of records | 23 → 19 | 24 → 17 | 19 → 16 | | |
| With a string of 100 KB | | | | 5.8 → 6.2 | 12.9 → 14.7 |

So TypeScript gained only on large payloads. Python gained more than it had on two cores, probably since a hand-over between cores costs more.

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

Two later tries went at the copying. Each ran side by side with the code before it.

| Try | µs of CPU a step | Of that, on the caller's thread | |
| --- | --- | --- | --- |
| Answers cross as encoded bytes, and requests with only the fields that are set | 294 → 318 | 140 → 157 | Not kept: decoding costs more than V8's copy. Its code was lost. |
| Only the second of those, with no release after a finish, and cheaper sizes, routes and clock | 259 → 234 | 132 → 121 | Kept. The parts were not timed apart, and runs in turn showed no gain. |

### The two threads took turns

With 64 callers, a process used no more CPU than one core has, though it has two threads. The callers moved as one convoy: each thread handed over all that it had in one message, and then idled.
A message now has at most 16 items. These runs were in turn, on two cores that a node shared, in a busy machine.

| Steps a second, 64 callers | Before | After | |
| --- | --- | --- | --- |
| At most 8 in a message | 3,369, 2,941 | 3,884, 3,909 | |
| At most 24 | The same | 4,142, 3,665 | |
| At most 16 | 3,440, 2,839, 2,921 | 3,712, 3,020, 4,624 | Kept |
| And claims cross with only their set fields (224ae46e) | The row above's | 2,919, 3,484, 2,673 | Not kept. The caller's thread must fill the others in. |

With 256 callers those two cores are full, and two pairs of runs gave 3,078 → 3,147 and 2,813 → 2,410.

## Python

The profile is flat, with about 1,000 function calls a step.

1. Each id was a system call, which hands the interpreter's lock on. In 3.11, `cached_property` also takes one lock for all instances.
2. What is the same for every call of a tool is now worked out once.

3. The Begin and the call are one job, so the caller wakes twice and not three times. With a tracer they stay two, since each has a span on the caller's thread.
4. Begin's grant takes no place in the order of parallel calls, and a step builds fewer objects. The first alone had once gained nothing that I could measure.
5. A grant builds its claim only if the tool reads it.

| µs of CPU a step, on two busy cores | asyncio | Threads | How |
| --- | --- | --- | --- |
| Change 3 | 806 → 799 | 845 → 803 | One run, side by side |
| Change 4 | 799 → 769 | 803 → 791 | The same run |
| Both | 685 → 580 | 1,014 → 827 | One run, side by side, with the node on the other core |
| Change 5 | 462, 454 → 442, 422 | | In turn |

About 810 function calls are left. I guessed that each wake-up of the other loop hands it the interpreter's lock too early. Putting wake-ups off to the end of the loop's pass gave 414 to 460 µs against 422 and 442, and was not kept.

### One core is faster than two

Only one Python thread runs at a time, and the kernel wakes the next on another core, whose caches are probably cold. On two cores that a node shared, threads made 1,744 and 1,713 steps a second.
Pinned to one of those with `taskset`, they made 2,719 and 2,416. With asyncio it was 2,302 and 2,221, against 2,590 and 2,246. A library must not pin its host's threads, so this is only advice.

A step that is in its call keeps about 185 objects alive, and the collector looks at them whenever 700 more have been made than freed. It finds almost nothing: 35 objects in 5,400 steps.
Doing without an event, an exit stack and a `copy.copy` (8268ffe3) ran three times beside the old code. With threads a step went from 1,100, 1,051 and 910 µs to 1,067, 1,021 and 833.
With asyncio it went from 960, 969 and 1,012 to 890, 914 and 1,039. That was too little for a change to how an attempt waits, and was not kept.

The host can remove that cost itself. These are three runs in turn, while the machine's speed changed a lot:

| Steps a second | Threads | asyncio |
| --- | --- | --- |
| As it comes | 1,044, 854, 1,278 | 1,255, 1,126, 1,565 |
| `gc.set_threshold(20_000)` | 1,024, 981, 1,424 | 1,636, 1,817, 2,072 |
| Pinned to one core | 940, 1,060, 1,522 | 982, 1,149, 1,924 |
| Both | 1,051, 1,924, 2,001 | 1,286, 2,303, 1,829 |

Nor did I stop the node from echoing payloads. With 256 bytes, reading and decoding whole answers is 6% of Python's profile, and TypeScript drops echoes before it copies them. It would need a new field in the API.

## Large payloads

I had tuned on one string. The worst gap was on a list of 1,560 small objects, of 100 KB: in both SDKs a step took over twice as long as with a string of that size.
A receipt was decoded up to three times, and in TypeScript encoded twice. Each now decodes it once less, and TypeScript stores the receipt's bytes as the result.

Both also searched every value for what JSON would lose. A value that is plain JSON now skips that. In Python a step with those records went from 12.0 and 14.2 ms of CPU to 10.3 and 9.5, with threads and asyncio.
In TypeScript, encoding its request and receipt went from 4.1 ms to 2.4.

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

## The release

These ran in turn at 2fec74b5, on eight cores, while two fleets used the same disk.

| Steps a second | 64 callers | 256 callers | One caller |
| --- | --- | --- | --- |
| TypeScript, before its threads overlapped | 4,079, 3,638, 3,784 | 3,627, 3,886, 4,913 | 172, 193, 193 |
| TypeScript | 3,095, 3,342, 3,463 | 4,737, 4,154, 4,281 | 189, 192, 193 |
| Python's threads | 860, 875, 950 | | 260, 237, 248 |
| Python's asyncio | 1,299, 1,356, 1,397 | | 245, 226, 244 |

So TypeScript's gain on two busy cores did not hold here. With 64 callers it was **slower in all three pairs**, by 8 to 24%. The change is still in, and needs a run with a disk of its own.

## 0.9.0

The goals were 2,500 steps a second under asyncio, and 5,000 in TypeScript. **Both were missed on a quiet machine.**

These ran in turn with 0.8.0 (cec7f548), three times each, on a 32-core virtual machine that ran nothing else. Each client had two cores, and three 0.8.0 nodes had six. Four such clusters shared one disk.
The requests and receipts have 256 bytes unless the row says otherwise. The lone caller's floor, two bare replicated syncs, was 0.84 to 1.01 ms, and Go took 1.9 to 2.2.

| 0.8.0 → now, medians | Python, threads | Python, asyncio | TypeScript |
| --- | --- | --- | --- |
| Steps a second, 64 callers | 1,208 → 1,333 | 1,170 → 1,593 | 3,680 → 4,359 |
| The worst run | 1,103 → 1,315 | 1,137 → 1,541 | 3,331 → 4,144 |
| µs of CPU a step | 866 → 786 | 867 → 632 | 428 → 341 |
| Steps a second with `ledger.run` | 658 → 841 | 878 → 1,053 | 2,298 → 2,506 |
| One caller, ms | 3.1 → 3.3 | 3.7 → 3.4 | 3.4 → 3.4 |
| With a string of 100 KB | 8.8 → 9.4 | 9.5 → 10.2 | 10.8 → 12.3 |
| With 100 KB of records | 19.9 → 19.7 | 18.7 → 21.9 | 16.7 → 17.3 |
| Steps a second, on this release's nodes (be70de06) | 1,097 → 1,315 | 1,209 → 1,614 | 2,512 → 2,783 |

So a lone caller gained nothing, and large payloads had slower medians, within ranges that overlap. Against the new nodes TypeScript was **a third slower** with either SDK, and spent about 1.4 times the CPU on a step.
Those nodes answer each write as soon as they can, so probably fewer answers share a message and a wake-up. I did not count them. [A later run in turn](cost-of-a-message.md#the-sdks) showed no such loss.

On the busy machine where the changes were made, they seemed to gain more: 1.5 to 1.8 times under asyncio, and 1.1 to 1.4 in TypeScript. The code's own work probably costs more there, in caches that others empty.

### Python's changes

Each line adds to the one above. These are two runs each, in turn, on that busy machine.

| Change | µs of CPU a step | Objects alive in a call | Left as garbage |
| --- | --- | --- | --- |
| 0.8.0 | 760, 582 | | |
| A grant and its marks are no cycle (3b4460a4) | 794, 460 | 199 before it | 88 → 0 |
| A deadline gets a timer only when near, and a job needs no callback (49db132f) | 586, 660 | | |
| An attempt's rare parts are made on demand (0d7f1ab6) | 491, 552 | | |
| No closures on a call's way (efbdf47f) | 481, 413 | | |
| Options that are left out cost nothing (2511e091) | 398, 332 | 142 | |

The noise is as large as most steps, so I also counted: a step ran 11,400 bytecodes in 531 calls before these changes, and 8,900 in 405 after them. About 700 of those are the harness's.

- I had taken the collector's share for steps that are alive. But a cycle also left every finished attempt to it. `test_garbage.py` now holds that.
- I suspected protobuf, and meant to encode each request once instead of twice. Its native code is 2.4% of the profile, so I did not.
- Pinning to one core gained 0 to 13%, and no collector 6 to 20%.

### TypeScript's changes

| Change | µs of CPU a step, in turn with the line above | Also |
| --- | --- | --- |
| Only bytes cross between the threads (26b9f5ba) | 422 to 452 → 347 to 424 | The network thread went from 240 to 160. The caller's did not change. |
| Fewer promises (91f16e52) | 383, 408 → 363, 369 | 105 → 63 a step |
| A call is hashed only if need be (fd0cc8c4) | 363, 369 → 413, 415 | No gain that I could measure |
| Large objects are literals (790614ea) | 335, 390 → 254, 268 | 76 → 62 KB allocated a step |
| The answers of one turn of the network thread share a message | 336, 352, 345, 286 → 301, 361, 305, 265 | 9 to 29% more steps in each pair, on this release's nodes. It came after the quiet machine's runs. |

An earlier try at crossing as bytes had lost, with the library's coder. `wire.ts` walks only the fields that are set. It encodes a Begin in 2.9 µs against 16.5, and decoded its answer in 4.9 against 6.8.
Its first version began each message as a spread of a blank one, which V8 makes a hash table. That was 8.8 KB a step, so it now compiles a literal, or uses the library where that is forbidden.
A test holds it to the library on every field.

## Where the rest goes

These are shares of profiles that were taken on the busy machine while the changes were made. A step's floor is the coding of its two requests and answers: 15 to 20 µs in either language, by the times of each alone.

| Python, asyncio | Share | What could be done |
| --- | --- | --- |
| The collector, going over steps that are alive | About 20% | Fewer objects. A library should not tune the collector for its host. |
| The kernel: sockets, and the wake-ups between two loops | 10% | Fewer, larger messages |
| asyncio's own handles, futures and task | About 15%, by bytecodes | A loop of our own |
| The SDK's 400 calls, none over 3% | About 50% | A separate path for steps of one call, which would say every rule twice |
| protobuf and JSON, in native code | 3% | |

With threads, about 30% more goes to waking the blocked caller twice.

| TypeScript, the caller's thread, which is the limit | Share | What could be done |
| --- | --- | --- |
| The attempt's own code | About 45% | |
| Coding requests and answers | 17% | Generated code for each message |
| Posting and receiving messages | 16% | Shared memory |
| The collector | 9% | Fewer closures and sets for an attempt |
| The hooks of AsyncLocalStorage | 8% | |

Four of the six payloads that a step moves are echoes: a grant and a commit repeat what was sent, and the result repeats the receipt.
