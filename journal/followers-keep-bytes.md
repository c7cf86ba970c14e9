# Followers keep bytes

## The problem

Every replica folded every task. So each live task was an object graph on three nodes, and only the leader's was ever used. On 2 cores one
collection took 50 to 65 ms at 40,000 live attempts, and 263 to 419 ms at 200,000. One collection is enough to fill the slowest 1% of a
fleet's waits. Making collections rare had been tried, and had failed.

An earlier prototype, with no failover, had measured these mark times:

| One collection on 2 cores, ms | 40,000 live attempts | 200,000 |
| --- | --- | --- |
| The layout of the second release | 50-65 | 263-419 |
| Followers keep bytes | 32-37 | 194-238 |
| Tasks pooled in slabs | 10-14 | 37-48 |
| Both | 7-8 | 21-40 |

Keeping bytes also took its CPU for an effect from 60-63 µs to 55-57. It estimated 5 to 8 µs to fold a task at a takeover, which would be 35 to 55 ms
for the 6,700 tasks that a surviving node takes over. No takeover may get slower, so that was the cost to remove.

## What was built

- From level 2 a change says whether it leaves its task idle or live. That is one value of the item's tag, so entries are no longer.
  A change with no such word is folded: that of a task over 16 KiB, one that needs upkeep, a tombstone, and one that voids a claim, whose time followers note.
- A follower appends the facts to one pooled buffer. The cache's own records lie in pages, and name each other by number. So the collector finds one pointer for each task.
- An idle task is packed in the same way on every replica, once it is saved.
- A new leader makes requests wait only for its big tasks. A small one is folded, and given its leases and chores, inside the first lookup that returns it.
  A background job does the rest. Until that ends, the list of waiting claims and the announcing of chores wait.

## Both, measured

Followers that fold still exist, since a cluster at level 1 needs them. `BenchmarkFollower` in package `tasks` runs both, on tasks that are in the third step
of a trip. Both have the ledger's resting tasks, which had already shrunk the folded form. The machine was shared and busy. Ranges cover three runs on 2 cores.

| | Fold, 40,000 tasks | Bytes, 40,000 | Fold, 200,000 | Bytes, 200,000 |
| --- | --- | --- | --- | --- |
| Following a task, µs | 29-38 | 7-12 | 32-36 | 9-12 |
| Heap for a task, bytes | 2,935 | 2,163 | 2,598 | 2,162 |
| The mark phase, ms (three collections of one run) | 10-17 | 2-3 | 46-48 | 7-10 |
| A whole forced collection, with its sweep, ms | 18-22 | 9-17 | 49-70 | 21-40 |
| A takeover, until it serves, ms | 0.4-1.9 | 0.4-1.0 | 2-4 | 2-5 |
| A takeover's background work, µs a task | 2.2-3.6 | 6.4-7.8 | 3.8-4.4 | 4.1-5.4 |

One run each of `fleet-secure.json` with TLS, at half its scale and cut to 50 s, on a busy machine. Both used the takeover that is described above.

| | Fold | Bytes |
| --- | --- | --- |
| Every partition served within, ms | 135 | 125 |
| 99% of orphans resolved in, s | 8.4 | 8.2 |
| New work's p99 before and after the loss, ms | 28, 406 | 26, 201 |
| CPU seconds for 1,000 effects | 1.51 | 1.44 |
| Most memory of a node, MiB | 705 | 724 |

One run cannot rank the waits. It shows only that the takeover is no slower. A node's memory at this size is set by the collector's allowance, not by its tasks.

Bytes won. They cost a new leader up to 4 µs more for each task, none of it before it serves. Leases start when their task is met, so an orphan's can end
later by the length of the background job. That is some tens of milliseconds for a fleet's 3,300 tasks in a partition, by the figures above.

## Not done

- **Buffers carved from large pages.** That would shorten the sweep. But one task that stays pending for days would pin its page, and a node must give memory back after a surge. ([Done later](back-half.md), by moving tasks.)
- **A follower that appends without having the task's start.** It would never read the store. But it would lose the check that a change fits, and a takeover would have to read.
- **The time of upkeep in the change.** So followers fold a task when it is closed with a retention period, at the cost that they always paid.
- **Reusing a leader's `Entry`.** Chores, waiters and answers keep its name and its blocks.

## A new task needs no read

A new task cost a trip to the read lane: two wake-ups, a later round, and a lookup of 7 to 18 µs. Looking it up on the loop would let a slow disk hold the loop.
So each replica keeps a Bloom filter of its tasks, of 2 bytes for each. It is silent until a background scan of the store's keys has ended, at 4,096 keys for each checkpoint.
By default it stops growing at about 2.7 million tasks in a partition, then makes more and more mistakes, and is given up at about 9 million. New tasks then go by the lane, as before.

A simulated takeover showed the trip's price. With followers keeping bytes, one seed of the test that demands a write within 120 ms failed. Its new leader had a follower one
entry short, and tiny messages. The write was to a new task, and the load cost it two entries, or 8 ms. The test passed once the filter was in. Rounds were changed at the same time,
so that pass does not show which of the two mended it.

## Two stalls

| `bench/stalls` | Before | After |
| --- | --- | --- |
| `pending`: 100,000 pending effects on nodes of 768 MiB | New tasks were shed before all were made | All are made, and 10,000 more take 1.0 s. Peak 578 MiB. |
| `huge-readers`: four readers of a task of 200,000 effects | Bystanders' p99 was 8.7 s | 24 ms, and the worst wait 130 ms |

The first needed only the smaller tasks. They are still in memory, so enough of them still fill a node. In the second, a loaded task that was bigger than the whole cache
stopped all further loads, and was evicted after each page. Now huge tasks have a list of their own, which holds back no small load, and a leader keeps the last one for 5 s.
A few bystanders still waited 5 to 7 s after that. I blamed a scan that ran past the limit of a small load, and ending it there changed nothing. The waits went away when the
scheduler stopped taking one pause of the thread for a costly task.

A follower also used to start a prefetch for a task that the same entry had made. It now looks back through the entry first.
