# The Python SDK: one core, and how it reaches the cluster

## One core for two APIs

Agents come blocking and async, and both block: a tool parses a large file, or calls a blocking library
from a coroutine. A lease renewed from the user's loop is lost then, and a healthy attempt is fenced. So
renewals needed a thread of their own whatever else was chosen.

Given that thread, the whole protocol runs on it as asyncio code. Both APIs hand it a job and wait for
mail, and the provider call is mailed back, so it runs in the caller's own thread or task with its
context variables. A lock that is taken once decides between "the caller sends" and "nobody ever will",
which is what lets the core decline a grant safely. The alternative, generators with no I/O and a driver
for each API, was not built: it saves two hand-overs a request, but needs two transports, and locks
around all that parallel tool calls share.

## The transport

The target is at most 3 ms over the Go SDK for an effect. The measure is `sdk/python/bench/latency.py`: a
whole step of four writes, with the clients taking turns. The machine was shared, with a load average of
20 to 57 on 32 cores, so single runs differ by a millisecond or more. All runs are here, as added ms for
blocking / asyncio.

| Design | 256 B | 100 KB |
| --- | --- | --- |
| One unary request each, default transport (bench/unary.py in 68dc789) | 4.5 / 5.0 | 9.3 / 11.2 |
| One stream, default transport, any node (68dc789) | 2.5 / 2.7; 5.1 / 4.2 | 5.4 / 5.6; 8.9 / 6.8 |
| The same, sent to the task's leader (1dfd54d) | 1.6 / 1.6 | 6.1 / 5.9 |
| The same, on h2 in the core's loop (kept) | 3.5 / 3.4 (load 57); 1.4 / 1.6; 2.2 / 2.4; 1.8 / 2.5 | 4.0 / 3.9 (load 57); 2.7 / 2.7; 3.2 / 3.4; 3.0 / 3.2 |

The stream also has heartbeats, which tell a parked request from a dead node with no probing.

I expected JSON to be the cost of large payloads. It is about 0.5 ms a step. A profile showed 22 reads a
step instead of 4: the default transport passes each 16 KiB HTTP/2 frame from its own threads to the loop,
its frame size cannot be set, and a step reads 300 KB, because Claim and Commit answer with the whole claim.
A small transport on the h2 library, under the same generated client, asks for 1 MiB frames. Alternating the
two, three runs each, the client's CPU for a step was:

| | 256 B | 100 KB |
| --- | --- | --- |
| Default transport | 2.0, 2.8, 2.4 ms | 6.6, 6.3, 6.6 ms |
| h2 | 2.5, 2.2, 2.7 ms | 4.1, 4.8, 4.4 ms |

I had guessed that it would speed up small steps too. It does not: h2's own Python costs what the hand-overs
did. It stays for the large ones, and because Python's `ssl` names a certificate error directly. At 100 KB
the target is met in some runs and missed by up to 0.4 ms in others. Answers that leave out the payloads
which the caller just sent would probably close that; it was not tried.

## What an attempt is in LangGraph

A step for each tool call would be the smallest change for users, but a finished step would hand back its
result with no word that the request differs, and a step named by its dates escapes the drift guard. So an
invocation is the attempt. That leaves a checkpointed graph, which resumes without calling its finished tools
again and would be refused as drift. The guard is for effects that the model has forgotten, so those whose
tokens are in the conversation's tool messages are kept for it, and no others.

## Whether the conformance scenarios can fail

All three drivers passed them at the first run, which proved little. Seven rules were then removed from the
Python SDK one at a time: the lease check before sending, withdrawing an abandoned claim, provisional
adoption, Release waiting for calls, naming slow chores, treating an error as doubt, and the silence limit.
Each removal failed the scenario written for it.
