# Turns, slices and loads

## The problem

A replica budgeted its work by bytes, answered all confirmed reads in one go, and read the store on the loop. So one wide task
or a burst of reads held every task up for seconds: 7 s behind 5,000 lists, and 1 to 2 s behind 400 reads of uncached 3 MB tasks.
2,000 waiters on one slot took 11.5 s, because each release sent all of them through the log again.

The timings below are from `bench/stalls -pin=false` and `wayfarer`, with two processors a node, on a 32-core machine whose
load was 50 to 200 from other work. Its calm p99 was 9 to 25 ms. Only builds that ran side by side or in turn can be compared.

## Turns and slices

Writes and confirmed reads queue by task, and tasks take turns of one request. Each kind of work of a replica stops after a
millisecond. Saves, rewinds, the opening of a replica, a new leader's replay, leases and waiters are jobs that go on in later passes.
A save must show one index while tasks change, so a task that is about to change is saved first.

Slices alone were not enough for reads. A list of 1,000 effects takes about 2 ms, and its answer then loads the collector and the
connections. Bystanders' p99 in ms during 5,000 lists, in two runs of the three builds side by side:

| Reads get | p99 | The lists took, s |
| --- | --- | --- |
| A slice whenever the replica judges, which is twice a pass (5a1691a) | 157, 86 | 9.0, 5.9 |
| One slice a pass | 125, 69 | 9.4, 6.1 |
| A rest as long as the slice that they filled (chosen) | 42, 47 | 14.6, 9.8 |

The loop does not sleep during a rest, since it has no timer finer than a tick. Later runs gave 50 ms, and 58 ms with 50,000 lists,
which had not finished after 100 s.

## Loads

A task that is not in memory is read by another goroutine, in batches, while its requests wait in order. Followers do the same for
their next entry, and look ahead. A load can only save a read: if it fails, or its task came into memory meanwhile, it is dropped.
That one rule covers checkpoints and eviction. A rewind, a snapshot and a change of leader drop all loads.

Most loads are of new tasks, and find nothing. The same build with the leader's lookups on the loop, as in 91192c9, ran side by side:

| | Beside the loop (chosen) | On the loop |
| --- | --- | --- |
| One caller, a new task for each effect: p50, ms | 3.73, 3.86, 3.73 | 3.70, 3.75, 3.72 |
| `throughput.json` at 12,000/s offered: CPU, µs an effect | 141, 163, 195 | 131, 155, 195 |
| The same, before the node had shards | 210, 193, 198 | 194, 189, 194 |

So it costs up to 8% of the CPU, and 3 to 4% on average. In return a lookup that misses the page cache stops no loop.

A filter of the stored tasks would need no read for a new one. It was not built. Its memory and the scan that fills it would grow
with every task ever stored, and Pebble's own filters already do that job from disk. The lookup is as dear as facts-speed.md found it.

A load that passes 64 KiB starts again in a queue of its own. Bystanders' p99 in ms during the 400 big reads, one run each:

| Big loads run | p99 |
| --- | --- |
| On the one reader that does the small ones too | 694 |
| On a pool of four with the small ones (b406cbf) | 100 |
| One at a time on a node, on the state's lane (chosen) | 36, and 43 with 4,000 reads |

The first row is from before the node had shards. The price is that a node loads big tasks with one core, however many it has.

## Waiters

The ledger could have named what each request waits for. But a claim can be blocked in many ways, and freed in more, so a missed case
would leave it waiting. Instead every waiter is checked in the end, on a ration, and those for one slot are woken a few at a time.
A lone request that can pass behind 10,000 that cannot is found within about 0.4 s.

2,000 waiters now take 5 to 7 s, and 20,000 took 107 s: about one round trip to the client and two through the log for each. An
orphaned trip of 10,000 sub-agents took 11.5 s, against 7.5 s on separate tasks.

A first version remembered a check until the next commit. The task's memory runs ahead of the commit, though, so a later waiter
could pass the head of its queue. The test of their order found it.

## Pauses

Each pause gave every lease a full term, so a leader that paused every 3 s kept a dead attempt for ever. One full term for each renewal
still held a 5 s lease for 11.2 s. Now the grace is four times the time that the clock skipped, and at most one term: 6.5 s.

## Left on the loop

A task in memory reads its archive there. One command, one task's save and the start of a hold are each a single step.
[long-steps.md](long-steps.md) has what changed later, for lists and waiters too.
