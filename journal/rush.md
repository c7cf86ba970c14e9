# The second in which new workers arrive

## The problem

Five seconds after a rack's loss, about 970 new workers start, and 17,000 attempts are retried. Nine tenths of the slowest 1% began in that second, and neither pacing the retries
nor taking handshakes in turn had cured it. We had not seen what the requests waited for.

So a throwaway build logged every dial and every request of every worker, by tenths of a second, beside each shard's passes. All runs here are of `fleet-secure.json` with TLS, on cores
set aside on a machine with a load of 50 to 100. Counts can be trusted. Waits vary by a factor of two or more from run to run.

- **The nodes accepted 4,566 connections,** even with the dials of leaders put off. The 970 workers start within 100 ms, so the queue of handshakes is at least 200 ms long. Each took that for a frozen node after 100 ms, and dialled the
  next, which made the queue longer. Old workers found their links silent, and dialled too.
- **They sent 8,700 polls.** They were meant to spread those out in a crowded cluster, but learned of the crowd only from a keep-alive that no busy stream gets.
- The least pace of retries added a quarter to the survivors' writes.

## What each change gave

| | Connections in the rush | A `Commit` on an old connection, median ms | A new worker connects in, median ms | That second's p99, ms |
| --- | --- | --- | --- | --- |
| Before | Not counted | Not logged | Not logged | 514; 1,720 |
| Leaders are dialled later | 4,566; 3,600 | 150 to 345 | 322 to 1,470 | 1,786; 1,311 |
| And the second dial waits 400 ms | 1,610 | 40 to 50 | 341 | 618 |
| **It waits 250 ms, the first answer ends the other dials, a node skips a client that has hung up, polls wait, and retries stop** | 1,420 | 6 to 15 | 101 | 258 |

Putting off the dials of leaders did nothing alone, since the hedge dialled them anyway. The last row's five changes were not timed apart. A third of the workers pick the frozen node first, so 1,290
connections is the least. On a slower hour the same code gave 1,294 ms for that second: the survivors then had no spare CPU at all.

The price is that a new client whose first address is frozen starts after 250 ms, not 100. One that is silent [costs 10](short-lived-workers.md).

## A wrong first version

Retries first stopped whenever fresh work was delayed and their lane had been empty within the last second. A test showed that they could starve. Those that offer no wait are shed after a second,
which empties the lane, and so they stopped again when they came back. They now stop for 0.8 s, once in 10 s, and only if 128 wait.

## What is left: the collector

With the rush mended, every other bad moment in the logs was a collection. One marks 430,000 objects in 120 to 200 ms of CPU, and a survivor has about half a core to spare.
To compare cures, a collection was forced in every second, and the variants took turns by the second. A `Commit` with a node lost, in ms:

| | p50 | p90 | p99 |
| --- | --- | --- | --- |
| No collection forced | 5.9 | 8.9 | 12.8 |
| Two processors | 9.0 | 36 | 71 |
| Three | 7.3 | 40 | 82 |
| Four | 7.7 | 49 | 86 |
| Six | 7.3 | 62 | 119 |

The shard's assists were only 1 to 2 ms. The collector's own workers take the cores, and Go has no way to slow them. The objects have no main owner: about a quarter belong to TLS connections, and the
rest to tasks, leases, chores and waiting calls. Collections are now up to 15 s apart, as far as the roomy heap allows, which also keeps the heap from growing at the loss.

With three processors on two cores, the collector's idle workers compete with the shard for a core. So a second run tried two processors with the log's
[asynchronous write](spare-processor.md), again with a collection in every second:

| | Calm: p50, p90 | With a node lost: p50, p90, p99 |
| --- | --- | --- |
| Three processors (kept) | 3.0, 5.0 | 6.7, 39, 71 |
| Two, the asynchronous write, and loops that yield | 3.3, 5.7 | 8.7, 29, 64 |
| The same, with loops that do not | 3.6, 6.8 | 7.7, 25, 45 |

That takes a third off a collection's harm, and makes every other write slower. It is one run. The next thing to try is to have both: the node starts each collection
itself, and gives up its spare processor and writes asynchronously only while that lasts.

Not built: giving the shard, the readers and the lane threads of their own, which wait in the kernel, with all other threads at a lower priority. It would put collections, compactions and handshakes
behind requests by one rule. But a node would then lose to any other program on its machine.

## The slowest 1%

The 30 s after the loss have about 150,000 effects, so 1,500 may be slow. These are estimates from the logs.

| Cause | Effects | Their wait, ms | What would remove it |
| --- | --- | --- | --- |
| The failover | 550 | 30 to 130 | Nothing short of a quicker suspicion |
| A new worker's first handshake | 300 | 100 to 250 | Little: the generator computes 970 of them on a few cores |
| A new worker that dials the frozen node first | 250 | 250 to 400 | A sign of life before the handshake, which TLS does not have |
| Collections, two to four on each survivor | Up to 1,000 each | 30 to 120 | Half the objects, or a quarter less CPU for each message |

The first three use most of the allowance. So the p99 is set by the worst collection.
