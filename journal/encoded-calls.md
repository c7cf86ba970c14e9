# Calls that stay encoded, and one budget

## The problem

In large batches an effect took 73 µs on three nodes, and we carried 8% of what a bare ledger does. A prototype whose operations stayed encoded until they were
judged, in pooled memory, had carried 23%. A profile gave the front half, from a socket's bytes to the rules and from the commit back, two fifths of the CPU and of the
garbage. Nearly two thirds of that CPU was on the shard's loop. Its profile was flat, and its largest lines were first reads of objects: a call was a dozen of them, made on
one core, and used on the other 50 ms later.

**About the figures.** They come from a virtual machine of 32 cores at a load of 30 to 120, on which a run's speed changed by half from one minute to the next. The store and the rules
were being changed at the same time. So a change's own gain is given as a share of one profile of all three nodes. Differences of under two points mean little.

## What was built

Begin, Decide, Claim, Commit and Finish from a stream are decoded into one reused `wire.Scratch`, checked, and encoded again into a call from a pool. The leader decodes them into a
scratch of its own, judges them, and encodes the result at once. Anything else that may happen to a call (a forward, a bounce, a refusal that may be parked) first gives it a
decoded command for good, and such a call is never reused. So the router, the forwards and the waiters did not change, and only two places hand memory back.

They are encoded again, and not copied, because `Prepare` fills in defaults and normalizes names. The other way is to decode once, into messages that belong to the pooled call. I did not build it.
It would save at most the 2.3 µs of the rows "encoding again" and "decoding again" below, and the loop would have to fetch twice as many cache lines.

| Change, each on top of the last | On the loop, % of all CPU | At the door | The rules |
| --- | --: | --: | --: |
| Before | 22.7 | 14.1 | 15.3 |
| Encoded, pooled calls, and results encoded at once | 22.2 | 18.4 | 13.2 |
| Real prefetches, of every lane's next calls; a pass's calls start together | 20.6 | 15.5 | 11.5 |

| Smaller changes | By themselves |
| --- | --- |
| A claim's span and first decision go into the scratch too | Decoding one took 425 to 508 ns and two allocations, and now takes 166 to 268 and none |
| The count of parts reads short fields itself; a call keeps its provider's name | `BenchmarkDoor`, three runs in turn: 2,612, 2,331 and 2,112 ns a claim, against 2,091, 1,884 and 2,093 |
| Calls that are shed are reused too | Not measured alone |

**Pooling alone gained nothing, which I had not expected.** A pooled call is as cold as a fresh one, and only the lane of running attempts had been warmed, by walking a linked list, one miss at a time. The gain came once
lines were arrays, so that 32 calls can be asked for without reading any, and once Go had a prefetch instruction (package `prefetch`). Even then one of my prefetches waited: taking a field's address makes Go
check the pointer for nil, by reading from it. A method value did the same, since it is an object of its own. Calls now have an interface in its place.

The simulator sends three of four such operations encoded, and overwrites them at their answer. On its first seed that caught its own probe, whose `CloneVT` shares strings with the original.

## Where the microseconds are

Two profiles in turn, with the leaders spread evenly: 49,400 effects/s at 87.4 µs before this work, and 77,500 at 62.3 after. The second has the store's and the rules' changes too.

| For one effect, of 3.2 operations | Before, µs | After | Could it go? |
| --- | --: | --: | --- |
| Reading the socket, and joining pieces | 2.1 | 1.4 | Mostly the kernel's copy |
| Counting parts | 1.0 | 0.6 | With a decoder of our own that counts as it goes |
| Decoding | 2.6 | 1.2 | |
| `Prepare` | 1.5 | 1.6 | A third: it works out the size, and so does the door |
| Encoding again | | 1.1 | If `Prepare` said whether it had changed anything |
| The budget, the map of ids, the pool, `Assign` | 2.9 | 3.4 | Half: the operation's kind is looked up five times |
| Sending results | 2.5 | 2.4 | Mostly the kernel's |
| **At the door** | **12.6** | **11.5** | |
| Starting calls | 1.3 | 0.9 | |
| The scheduler | 3.7 | 2.4 | A third, with a table that can be prefetched in place of Go's map |
| Finding and warming the task | 5.9 | 3.7 | Half, by prefetching one task while another is judged, not 32 at once |
| Decoding again | | 1.2 | See above |
| Around the rules: levels, clocks, verdicts | 3.1 | 1.6 | |
| Encoding the result | 3.6 | 1.2 | |
| The commit, and putting results into outboxes | 2.9 | 1.4 | |
| Leases and chores | 1.0 | 1.1 | |
| **On the loop** | **21.5** | **13.6** | |
| The rules, the store, the log, peers and the collector | 53.3 | 37.2 | |

The front half's garbage fell from 5.4 KB an effect to 1.5, of a node's 14 and 9. Of what is left, 0.6 KB is copies of bytes, mostly the first piece of each long read. The loop is no longer the limit, and the nodes use 4.8 of their 6 cores.
No row is over 6% of the whole, so **the front half cannot bring the rate to 15% of bare by itself.**

In a fleet of 2,000 workers with TLS, a node took about 550 µs an effect, as before. Taking messages in was 7% of that, and sending answers 16%, nearly all in the kernel. The front half made
under a tenth of the garbage, and Raft's messages most of the rest. That falls only with fewer messages and rounds.

## What did not help

- **Serving a short queue in order.** A node's four batches end together, since each has a Begin that waits behind all the others' claims and commits. The loop then idles until they return. I had lanes go by
  arrival while nothing had waited 100 ms, and handed long messages over 128 calls at a time. In turn: 84,100 and 86,900 effects/s on 4.8 cores without, and 94,500 and 84,700 on 4.9 and 5.0 with. That is within the noise,
  and it lets the start of a surge in ahead of commits. It is the commit "Try serving a short queue in order, and submitting long messages in slices".
- **Two shards on two cores** gave 87,700 on 5.0 cores, in one run.
- Half of my early runs were spoilt by something else: the node that ran `init` won all twelve first elections, and handed them back only over 3 to 7 s of load. Those runs had forwards, and a p99 of 700 ms.
  A new cluster's preferred leaders now win.

## Callers who only wait

With 8 to 32 closed-loop callers we were up to a fifth slower than the last release. The cause was the gap between rounds, in which such callers gain no companions. [Few wake-ups](wake-ups.md) says that a shard cannot
tell them from a fleet, but it can: live attempts divided by writes a second is the time between two writes of an attempt. That is over a second in a fleet, and under 2 ms here. The gap is now at most a twentieth of it.

| Callers, effects/s on a memory file system | Last release, two runs | With the gap | With none | With the bound |
| --- | --- | --: | --: | --: |
| 1 | 461; 608 | 674 | 490 | 590 |
| 8 | 3,196; 3,928 | 3,291 | 3,530 | 3,995 |
| 32 | 8,625; 6,963 | 6,917 | 9,816 | 9,304 |

The release's first run was in turn with the middle columns, and its second with the last.

## One budget

The door had six quotas in three units. I first meant to keep a single count, and to stop large or waiting operations at lower marks on it. On paper that inverts the priorities: a flood of reads would fill it past
the mark of every claim that offers to wait. So there is one limit, in bytes, and waiting operations, large ones and unread results may each take half of it. Together they stop a sixteenth short, which keeps room for small commits.
Refusals count too, and may go an eighth past the limit, or a full node would end every stream. Messages that are still arriving keep a limit of their own, since refusing one ends its stream.
Live tasks are still bounded by the [governor](memory-limit.md), and a leader's answers to forwards by their link.

All together a node now holds at most an eighth of its memory this way, where the quotas came to five sixteenths. **Flow control is no shorter:** the last release's had 1,286 lines, and the budget, the scheduler and their glue have 1,566.

## The stalls

| Case | Before | After | Met |
| --- | --- | --- | --- |
| `payloads`: bystanders' p99 and worst, ms | 261, 381 | 37, 72; then 238, 348 | In one run of two |
| `tenant` | 105, 153 | 115, 144 | The worst wait only |
| `full`: time, and peak of 256 MiB | 27 to 37 s; 249 to 267 MiB | 23 s; 222 MiB, in one run | The memory only |

In `payloads` a third of the CPU had been the first use of fresh memory, so large buffers are now reused, and a large operation is copied only once it is admitted. "Before" already has that. "After" lets only half of the
processors read long messages. I took its first run for proof, and the second shows that some other stall remains. The loop is mostly idle in that case, and I did not trace it.

In `full`, 50,000 claims of 4 KB arrived before any had waited long enough to be shed, and so used up the room that they were waiting for. My buffers made it worse, by rounding 4.1 KB up to 8. They now come in four sizes for each doubling,
and a burst is shed once more is queued than the pace can serve. Crediting 6 KB for an attempt that ends, not 2.5, gave 22 s and 245 MiB, so I left that. The node collects every 25 ms throughout, since its
heap is at its limit before the claims begin. It would have to stop taking attempts sooner.
