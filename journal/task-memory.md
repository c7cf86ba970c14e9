# What a live task and its answers cost the collector

## The problem

A live task was one object of 1.4 KB, nearly all pointers, and blocks of 2 and 4 KiB for its history. A fleet keeps 40,000 of them.
One collection of those took 50 ms on two cores, and a collection of that length is the whole slowest 1% of a window of 30 s.
An effect also made 12 allocations and 3.8 KB of garbage in the ledger, two thirds of it the messages of its answers.

An earlier prototype had put tasks and blocks in slabs, with one reused answer that had to be encoded before the next command.
Its collection took 10 to 14 ms, against 50 to 65, and its effect 18 to 19 µs on three nodes, against 21 to 22. It never gave a slab back, and nothing
checked when an answer, Raft or the store had let a block go.

## What was built

`BenchmarkCollection` has 40,000 tasks that have finished up to four effects and wait for the next provider. `BenchmarkEffect/leader/new` is five
commands with payloads of 256 bytes. The host was shared and about half as fast as when quiet. Each row includes those above, and is one run on two cores.

| | Collection, ms | Bytes a task | Effect, µs | Its garbage | Allocations |
| --- | --: | --: | --: | --: | --: |
| Before | 45 | 6,330 | 8.2 | 3,830 | 12 |
| Blocks of 2 KiB, and tasks that rest | 10.5 | 3,996 | 8.5 | 3,537 | 12 |
| Pooled answers | 18 | 3,996 | 5.5 | 1,446 | 3 |

Answers cannot change a collection, so 10.5 against 18 is the noise. Two later pairs of runs, in turn, gave 53 and 50 ms against 16 and 15,
and 9.2 µs against 7.8 and 7.6. Only a leader folds small tasks now, so after a rack loss a node has half of the 40,000.

**Tasks rest.** All of a task's state follows from its history, which has no pointers. So a small task that has had no call for 250 ms
gives its state to the next task that needs one, and folds its history again at its next call. This needs no tracking of lifetimes: nothing outside
the package points into a state, and what others do point into, the history, is never reused. Leases keep their pointers, since the task's shell stays.

I chose this over slabs without building those. A slab stays while any task in it lives, and a block can be reused only once the answers, the log's entry, the
store's batch, a lease's step name and a chore's provider name have all let it go. Reusing blocks would save the 1.2 KB of garbage that is left,
in which the collector has nothing to follow.

**Answers are pooled, not encoded at once.** A dozen places read a result between the ledger and the socket, and a hand-written encoder would repeat 30 fields
of a claim. Instead the front door hands a result back once it has encoded it. Forgetting to is safe, so unary calls and forwarded answers needed no change.
The race build spoils a result instead of reusing it, and a test fills every field to show that none reaches the next caller.

**A long attempt keeps less when memory is short.** Each live task kept its last 128 KiB, so 40,000 attempts that went on deciding outgrew any limit.
While the node is short of memory, a task of over 8 KiB now drops all that is saved. That alone freed little, because its step's name and its decisions' keys
pointed into the dropped blocks. They are now copied at the first drop. A task of 40 KB then takes under 6 KiB. I left 128 KiB for other times: a
fixed small limit would send every charge to the store for its bookings.

## What resting costs

A fold of such a task takes 5 to 7 µs on the slow host, with no allocation, and a fleet's effect needs two.
That is a trade of steady CPU for shorter collections, so I ran the fleet with TLS both ways, once each: as shipped, and with `RestAfterMs` at 20 s
and no bound on the awake tasks. These are one surviving node's 24 s around a rack loss, on a very busy host.

| | `Apply`, with its folds | Marking and assists | Collections | For each |
| --- | --: | --: | --: | --: |
| Tasks stay awake | 5.1% of the CPU | 0.47 s | about 3 | about 150 ms of CPU |
| Tasks rest | 7.2% | 0.44 s | 4 or 5 | about 100 |

Resting costs 2% of a node's CPU, and took 4.6% in another profile of 4 s. The p99 after the loss was 1,638 ms awake and 305 resting, but runs on that host
differ by as much with no change, so that proves nothing. I kept resting for the memory and the shorter collections. **A node's whole mark is still far over the
10 ms that were asked for.** Most of what is left is not tasks: a sample of its live objects was led by requests, leases and connections.

Touching the whole history before the fold gained nothing measurable (6.2, 6.7 and 5.2 µs without; 5.9, 6.1 and 6.0 with). Keeping the finished steps' part
of the state, which has no pointers, would leave only the current step to fold. That is the shortcut, below.

## The shortcut, and a retry's garbage

A profile of a fleet's survivor had the fold of a waking task at 5% of the node, and the search for hanging calls, which woke tasks too, at 1.7%. A fifth of a
fold was cache misses at the first byte of each fact, since payloads lie between them. A task that has rested now encodes its state whenever all its steps have finished,
and wakes from there. It has no pointers. A task that never rests, as in a batch, makes none, and nor does one with needs or changes. A resting task also keeps the time of its oldest call.

A fixed struct would have needed no decoding, but about 770 bytes. I did not build it.

These are Go benchmarks on two cores of a shared host, old and new in turn. I did not measure their effect on a fleet.

| | Before | After |
| --- | --- | --- |
| A wake, by the shortcut alone (one pair of runs) | 4.9 µs | 3.0 µs |
| A retry, with advice in one buffer and more answers reused | 23 to 30 µs, 63 allocations, 10.6 KB | 18 to 20 µs, 31, 6.4 KB |
| Checking an effect's five requests | 1.4 to 1.5 µs, 8 allocations | 0.9 to 1.0 µs, 5 |
| A plain effect | 5.6 to 7.2 µs, 3 allocations | 5.5 to 6.8 µs, 2: no gain that I can show |

| Of a plain effect's benchmark | |
| --- | --: |
| Recording five facts: encoding, copying, reading back and folding | 30% |
| Showing two claims, most of it decoding facts again for their payloads | 11% |
| Judging the claim, with its token's hash | 9% |
| The collector's marking | 6% |
| Recycling answers | 5% |
| The rest, spread thinly, with the benchmark's own work and the save | 39% |

No single step would gain a tenth. A pool for the checks' last five allocations failed the test that the package imports no `sync`, and I took it out.

## What went wrong

- A budget's name pointed into the request, once I stopped copying it: a `set` fact was not read back from the history as other facts with names are.
  The tests wipe each request after use, and caught it at once.
- The chunks that a call has read moved from the task to its partition, to keep the shell small. A save reads chunks too, and did not release them, so
  another task could be handed them. All of the ledger's tests passed, since each had one task. The simulator caught it on its first seed. Chunks now have an owner,
  and a test runs 100 tasks in one `Env`.

## What is left

The goal was 2.5 KB a task. That is out of reach while these tasks have 2.9 KB of history, nearly all payloads.

| Of a resting task | Bytes |
| --- | --: |
| History | 2,897 |
| Unused ends of its blocks, and its share of the states that are awake | about 800 |
| The shell | about 290 |

An effect's three allocations are mostly its blocks, its token's text and its view's text. The profile of a command is flat: the token's hash was 2% of the benchmarks,
and `Prepare` 1.4% of a node under batches, so I left both alone.
