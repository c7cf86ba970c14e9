# One verdict on a node's disk

## The problem

Since [a full disk no longer ends its node](full-disks.md), such a node answers pings for as long as it stays full. Three parts then judged it in three ways. Shedding for memory heeded any member that was not silent,
shedding for room counted a majority, and the planner knew nothing of disks. So one full disk cost more than a dead node ([XR1](bugs/XR1-a-full-disk-leaks-memory.md), [XR2](bugs/XR2-a-full-disk-gathers-entries.md), [XR3](bugs/XR3-rebuilds-go-to-a-full-node.md)).

## What was built

A node already knew when its disk had stalled, and then led nothing. It now says so in every envelope, and `peers.Health.CanStore` is the verdict that shedding, placement and rebuilds use.
The field is only a hint, so it needs no level. A node of 0.9.0 never sends it and ignores it, and so behaves as before.

| Question | Chosen | The other ways |
| --- | --- | --- |
| When does a follower drop appends? | When the node's backlog is over a bound: 32 MiB, or 1 MiB once the disk has stalled | Dropping at every stall is simpler. But a cluster whose writes all take seconds counts as stalled by turns, and would lose its votes too. |
| What is the backlog? | The staged entries, and 1 KiB for each answer that waits for the sync | Bytes of entries alone miss XR1, whose appends are empty. |
| Which messages? | All whose answers wait for the log | With appends alone, a partition that has no leader piles up answers to pre-votes. |
| Can one group starve another? | A replica with nothing in the backlog may go on to 256 MiB | Leaders resend at the same moment and in the same order, so the last groups could lose every time. |
| A stalled state, and a log that works | Entries are taken until memory is short | A long job on the state's lane would otherwise stop a partition that needs this node. |
| A sixth level of `room`, in place of a new field | No | Nodes of 0.9.0 would take a slow disk for a full one, and refuse steps with the wrong advice. |
| Who tells the planner? | Nobody. Its leader hears from every member every few seconds anyway. | A report from each moving group, as for a silent target, comes only after the move has begun. |
| When are its own replicas rebuilt? | After `--repair-after`, when it reports itself as lost | Never, as before, leaves its partitions with two working replicas. |

A dropped message is a lost one, which Raft and the rules for old disks already bear. Half of the simulator's seeds with full disks use a bound of 4 KiB, so their followers drop appends beside any slow write.

## Giving a replica up on a full disk

Erasing a replica takes three writes before it frees a byte, and those wait behind all the others ([XR5](bugs/XR5-added-nodes-free-no-full-disk.md)). Each try below is one run on a disk of 300 MiB, with a reserve of 27 and 15 MB of writes a second.

| Try | Result |
| --- | --- |
| A ballast of 27 MiB, given up when a replica is being erased | Never given up. A replica is erased only once the directory has been stored. |
| Given up as soon as the directory no longer lists the replica | The other replicas caught up, and took it all. |
| The node also takes no entries for 3 s | Two replicas got as far as their erasing. The entries of the stall's first second took the room, once in the log and once in the state. |
| 54 MiB | 64 MiB were free after 6 s. |

That backlog does not shrink with the disk. So the ballast is 128 MiB, and twice the reserve on a disk of under 640 MiB.

## What it costs

Each data folder holds 128 MiB more of ballast. Each append costs an atomic load, and each entry an addition. A follower that has dropped appends catches up after the next heartbeat, so up to 100 ms later.

## What is left

A node that is just above its reserve can be given a replica that takes it below. That move is given up after 10 s, the room comes back, and it may be tried again.
