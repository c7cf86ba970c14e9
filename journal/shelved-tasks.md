# Shelved tasks

Every replica used to keep every live task in memory. But a task is also live while it only waits: for a check, a cancellation, a day of rechecks or a person.
A provider's outage or a mass of missed deadlines makes any number of those ([L201](bugs/open/L201-rechecks-fill-memory.md), [L202](bugs/L202-missed-deadlines-outgrow-memory.md)).

| Option | Verdict |
| --- | --- |
| Only stop the background work in a shortage | It bounds memory, but the cluster then refuses new tasks until the waits end. It is kept as the last defence. |
| Take a watched task for idle, and drive its rechecks from a list in the store | It would need no memory at all. But it changes what followers are told and what the store lists, and helps none of the other waits. |
| Keep only the name of a task that waits | Chosen. It changes no format and no answer, and each replica decides alone. |

A saved live task with no attempt and a history of up to [1 MiB](#large-tasks) may be shelved. Such tasks get three times the memory of the idle ones, or as much as those in a shortage.
The leader's lists of chores and waiting claims copy their texts, since one string that points into a task keeps all of it in memory.
A hold passes over shelved tasks, which have no attempt to fence. It takes their highest fence from the cache.

**The cost.** A shelved task is read on the loop. A new leader reads all of its shelved tasks in spare time, before it hands out chores or lists waiting claims.
A name, and the leader's record of each waiting claim, still take memory.

## Large tasks

The limit was 64 KiB at first, and a task just above it cost its whole size on every replica ([XL3](bugs/XL3-large-waiting-tasks-fill-memory.md)).

| Option | Verdict |
| --- | --- |
| Shelve any task, and read it back beside the loop | Not built. Requests and followers can wait for a reader, but chores, lists and a new leader's replay cannot. A task of 200,000 holds would also be read again for each of its checks. |
| Only drop the history | Not enough. 80 small effects are mostly folded state. |
| Shelve up to 1 MiB, and drop the history of the rest | Chosen. What stays of a longer task is its folded state, and a summary bounds that at 4,096 facts beyond its open claims. |

The walks that read tasks back counted them, 128 at a time, which would now be up to 128 MiB. They also stop after 2 MiB.
**The cost** is that one read on the loop may be 64 chunks in place of 4.

## Watches

After shelving, the leader's record of each watched claim was what filled a node: 640 bytes, in two maps, a list and a heap.

| Option | 500,000 watches | Verdict |
| --- | --: | --- |
| As it was | 307 MiB | |
| Pack the sleeping ones into two trees, by name and by time | 72 MiB | Tried earlier, and not kept |
| Keep a time to wake in the shelved task's slot, and replay the task then | 0 | Not built. A replay starts a watch's hold again, so its last recheck would never come. |
| Append each to a bundle of bytes for its time, with no index by name | 25 MiB | Chosen |

The tree by name was there to drop a watch whose claim moves. That is rare, and a recheck reads its task anyway, so a watch that wakes now asks whether it still holds.
Bundles stay shut while 1,024 rechecks wait for a worker. Otherwise a provider with no worker would turn them all into records again.

A shelved task still costs each replica about 150 bytes: its slot, its place in the table, and its name. So a million watches take about 200 MiB at a node that leads them all, of the 390 at which 800 MiB are short.
That is added up from the parts. A run of a million on real nodes needs some 15 million requests, and was not made.

## Claims in doubt

[An outage](provider-outage.md) no longer makes many of these, but calls that hang and workers that die still can. `bench/stalls memory` filled three nodes of 768 MiB with 178,000, and we had blamed the leader's records.
A profile of the heap showed that those were a fifth of it. Over half was tasks that should have been on the shelf.

A leader logs a note now and then of how long each claim has waited, up to 670 a second in each partition. Each note brings its task back on every replica, with 4 KiB of buffers.
A live task counted as at work, so [its save was put off](saving-once.md) for up to 10 s, and only a saved task can be shelved. One with no attempt is now saved as soon as an idle one would be.

| One run each, with `-timeout 8m`, on a busy host | Claims taken | The largest node, MiB |
| --- | --: | --: |
| Before | 179,000 | 643 |
| A task that only waits is saved at once | 519,000, in 5 minutes | 690 |

I first guessed that the case gave up too soon, after 5 s with no claim taken. It now waits 20 s, as both runs did, and that alone took it from 154,000 to 179,000.

| What the full node held | MiB | Bytes each |
| --- | --: | --: |
| The tracker's record of a claim that it leads: a duty, two maps, three lists and two alarms | 110 | 670 |
| The same claim in the list of waiting ones: a record, a map and two trees | 50 | 300 |
| Any task's slot and name, with the packed tasks that are not shelved yet | 110 | 220 |
| The rest | 62 | |

A million would need the first two rows to come to about 500 bytes. On paper, links within the records and maps keyed by hash give 620. That was not built, since it rewrites the tracker and still falls short.
To cost only disk, claims must sleep in bundles as watches do, and their list by age must lie in the store, which is a new format.
