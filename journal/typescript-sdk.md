# The TypeScript SDK: what runs on which thread

## The problem

An agent's event loop gets blocked: a tokenizer, a large parse, a synchronous child process. Renewals on that
loop would stop and a healthy attempt would be fenced. So renewals need a worker thread. The question was how
much else goes there.

## The options

1. **Only renewals on the thread.** Requests leave from the caller's loop, with no hop between threads. But if the
   loop blocks between sending Begin and reading its answer, the thread never hears of the lease. It also
   takes two sets of connections.
2. **All of the network on the thread.** Every request crosses twice, but the thread sees a Begin's answer
   first and starts renewing by itself. It also enforces the deadline, which matters because a process stuck
   in a loop would otherwise keep its step for ever.

I built the second. To price its hops I ran the same network code on the caller's thread, through a throwaway
patch of the compiled files that was never committed. That is a lower bound for the first option. Added to a
four-write step over the Go SDK, in three rounds:

| | 256 bytes | 100 KB |
| --- | --- | --- |
| On the thread | 3.60, 2.91, 2.88 ms | 4.87, 2.70, 3.35 ms |
| On the caller's loop | 2.45, 2.52, 2.31 ms | 2.42, 5.48, 3.92 ms |

The thread costs about half a millisecond a step, and at 100 KB the difference is lost in the noise. I kept
it: the test "a lease granted while the event loop is blocked is renewed" covers the gap in the first option.

## Getting towards 3 ms

All figures are from two cores shared with the three nodes, on a machine whose load average ran from 18 to 60.
Go's own median for the small step moved between 2.5 and 4.4 ms, so small differences mean little.

| Change | Added at 256 bytes | At 100 KB |
| --- | --- | --- |
| First version (707ea73), all requests through one node | 3.66 ms | 4.72 ms |
| A newer protobuf runtime | 3.69 ms | 4.80 ms |
| Remember who served a task, and go there | 2.91 ms | 3.35 ms |
| No AbortController for internal use, and no encoding just to learn a size | 2.74 ms | 3.51 ms |
| Echoed payloads stay on the thread; larger HTTP/2 frames | 2.96 ms | 5.13 ms |

I had expected that forwarding would not matter and that encoding would. It was the other way round. The leader
hint needs no hash function: the answer to Begin names the leader, so three writes of four go direct.

The last row looked like a loss, and made me distrust a benchmark that ran Go and then TypeScript. They now take
turns of ten steps. Measured so, the larger frames did nothing (3.85 ms with, 3.72 ms without) and came out. I did
not measure the dropped echoes alone.

The last run, at the highest load, added 1.45 ms to an effect and 3.15 ms to a whole step at 256 bytes, and 2.68
and 5.05 ms at 100 KB. So the effect itself is within 3 ms, though not in every round at 100 KB. A whole step
is at the limit when small, and over it when large. The profile has no single cause: protobuf, Connect's
iterators, garbage collection, and JSON, which the Go side does not pay for.

## Choices that could have gone wrong

- **A tool with a step of its own never finishes that step.** A finished step returns its stored result without
  looking at the arguments, so a second call for another hotel would have been handed the first receipt as if it
  were what it asked for. Released instead, every call reaches the claim and is judged.
- **The idempotency-key check does not treat `Declined` as barred.** A 401 or 429 is a true decline of a first
  call, but from a repeat it says nothing about the first. Sharing one function for both would void a claim
  that was paid. Only `isStoredDecline` bars.
- **A `Date` is refused as a calendar date.** `new Date("2030-05-03")` is 2 May in New York, and
  `new Date(2030, 4, 3)` is 2 May in UTC when made in Tokyo. Either rule is wrong for half the callers.
- **There is a package.json at the repository's root.** I hoped to do without, since npm 11 parses
  `#path:sdk/typescript` in a git URL. In 11.19 it then drops the path, and fails to find the package.

## Under load

A throwaway script ran 100 callers from one address, with 2 s leases and 5% of calls losing their answer. It froze
the nodes in turn, twelve times for 3 s, and then killed one. All 133,562 steps succeeded, each with one booking and
one commit. The slowest step around a freeze usually took under 0.5 s. Eleven took 4 to 10.5 s, and each of those had
lost its answer and was waiting for its first check to be handed out. That is about one or two chore timeouts, so I
suspect chores sent through the frozen node. I did not confirm it.
