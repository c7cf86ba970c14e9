# Disks that fill together

## The problem

Replicas hold the same data, so equal disks fill in the same second. `test/failures/full_disk.py` leaves three loaded nodes 40 MiB each. Before this change all three had exited within 10 s, and each restart failed
on Pebble's manifest. Reads and `status` were gone too. Nothing had warned of it, since no node looked at its free space.

A model that studied the failure proposed a reserve, shedding as for memory, and a metric. It recalled that etcd raises an alarm and still serves reads and deletions, that FoundationDB throttles writes, and that CockroachDB keeps a ballast file.

## What was built

A reserve does not help against another program that fills the disk, and a ballast does not stop the cluster from filling it again. So there are three parts.

| Part | Why |
| --- | --- |
| Levels of room, which travel on envelopes beside the shortage of memory, and end in the same `shedsOnArrival` | New work stops while there is still room to end the old. |
| A ballast of 32 MiB, and 4 MiB more for a start | After another program has taken the rest, attempts can still commit, and the folder can still be opened. |
| A write that finds no room waits, below the log and Pebble | A full disk is then a disk that hangs, which the node, its peers and the simulator already handle. |

## Choices

| Question | Chosen | The other way |
| --- | --- | --- |
| Whose room counts? | The roomiest majority of a group | Memory goes by any member. One full disk would then stop all new tasks in a small cluster, which it did not even when it killed its node. The price is that such a node uses up its reserve. |
| What is refused? | New tasks at the reserve, and new steps at half of it | With new tasks alone, tasks that live for ever, such as accounts, fill the disk anyway. With both at once, every trip stops half booked. |
| How large is the reserve? | A tenth of the disk, up to 1 GiB | A tenth of a developer's disk would refuse ordinary work with 50 GB free. The gibibyte is reckoned from Pebble's first level of 256 MiB and its flushes; it was not measured on a large store. |
| When does the log give way? | At twice the reserve | A young log can still grow by 512 MiB, which is half of the reserve. If it gave way only at the reserve, each cut would end the shedding, and its growth would start that again. |
| What follows a write with no room? | It is tried again every 50 ms | Opening the folder again, as after damage, needs room itself, and Pebble cannot always be closed after a failed write. That remains the way for a *sync* with no room, which must never be tried again. |
| What is the ballast? | Blocks beyond the end of an empty file | A file with a size would be read by every copy of the folder. |

## Results

Three nodes of one core had ext4 disks of 700 MiB, so a reserve of 67 MiB, under 2,000 effects a second. All audits were clean, and no healthy attempt was fenced.

| Script | Before | After |
| --- | --- | --- |
| `full_disk.py`: 40 MiB are left | 20 exits, and nothing served | No exit in four runs. In the first, new tasks stopped at once, and new steps 1.6 s later. 26 MiB were still free after 45 s. |
| `no_room_at_all.py`: a program takes every byte, again and again, and each node is restarted twice | Not run | No exit, and metrics throughout. Every replica took part 0.5 s after room was made. |
| The same, with the disks filled only once | Not run | The ballast kept all partitions serving, through both restarts. |
| The first, on one disk | Not run | The cluster served throughout, with a p99 of 34 ms against 29 before the fault. |

In the last run the restarted node logged that its disk lacked acknowledged entries, in three groups that it had led, and forced an election in each.
That check guesses from the term of the log's last entry, and the full disk had probably stored none of the new term. I did not confirm that.

800 seeds of the simulator with full disks passed.

## What is left

- The scheduler calls any task new that is not in memory. So the retry of a task that has long been idle is refused too, even if it would only be told its result.
- A node that waits for room in its start serves no metrics. That takes a program that keeps filling the disk.
- A target is [passed over](can-store.md) once it is at its reserve. Nobody compares a replica's size with the room beforehand.
- A full disk that shows only in a sync, as on NFS, was tested only as far as the error's return. Windows reports another error, so its nodes still exit.
