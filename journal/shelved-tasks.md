# Shelved tasks

Every replica used to keep every live task in memory. But a task is also live while it only waits: for a check, a cancellation, a day of rechecks or a person.
A provider's outage or a mass of missed deadlines makes any number of those ([L201](bugs/open/L201-rechecks-fill-memory.md), [L202](bugs/L202-missed-deadlines-outgrow-memory.md)).

| Option | Verdict |
| --- | --- |
| Only stop the background work in a shortage | It bounds memory, but the cluster then refuses new tasks until the waits end. It is kept as the last defence. |
| Take a watched task for idle, and drive its rechecks from a list in the store | It would need no memory at all. But it changes what followers are told and what the store lists, and helps none of the other waits. |
| Keep only the name of a task that waits | Chosen. It changes no format and no answer, and each replica decides alone. |

A saved live task with no attempt and a history of up to 64 KiB may be shelved. Such tasks get three times the memory of the idle ones, or as much as those in a shortage.
The leader's lists of chores and waiting claims copy their texts, since one string that points into a task keeps all of it in memory.
A hold passes over shelved tasks, which have no attempt to fence. It takes their highest fence from the cache.

**The cost.** A shelved task is read on the loop. A new leader reads all of its shelved tasks in spare time, before it hands out chores or lists waiting claims.
A name, and the leader's record of each waiting claim, still take memory.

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

Claims in doubt and pending effects still cost their leader about 1 KiB each, since it lists them by age. [An outage](provider-outage.md) no longer makes many claims in doubt.
