# Large payloads on a node that has just started

## The problem

With 1,000 callers that claim with 1 MiB each (`bench/stalls payloads`), bystanders waited up to 3 s in the first seconds, and 25 ms later on.
A profile put 70% of a node's time in `memmove` and `memclr`. The collector's log showed why: the heap grew from 2 to 640 MiB before its first collection, with 165 MiB live.

A small program touched fresh huge pages at 139 MB/s on that virtual machine, and small pages at 1,751. Its host takes back the guest's free memory, in large blocks.
So each 2 MiB cost a thread 14 ms. Every partition also had up to 2 MiB uncommitted, and a small write waited in the log behind all of that.

## Options

Each figure is the bystanders' worst wait in one run, in ms. The machine was busy, and nothing was pinned.

| | |
| --- | --- |
| Before | 556; 3,213; 2,839 |
| `GOGC=50`, which keeps the heap under 370 MiB | 2,024; 63 |
| **The heap grows only into touched memory, and large writes slow down while they commit slowly** | 248; 584; 130 |

The governor already touched memory ahead of a growing heap, but a flood outran it. Now the collector's goal follows the touched memory, so a surge reuses
its garbage. A collection with little live takes 7 to 20 ms. An idle node also keeps 32 MiB of garbage, where it kept 192.

The two changes were not timed apart. The second row stands for the first change alone, and shows that it is not enough: the 128 MiB of large calls that a node admits are live.

Holding a shard's large writes until the last one had committed was given up on paper. One partition without a majority would hold up those of all the others.

I first touched 16 MiB at a time. That held a core for 115 ms, and a fleet's p99 was about 125 ms for as long as the heap grew. With 2 MiB at a time it was 27.

On a quiet 32-core machine, with pinned nodes, the worst waits were then 52, 39 and 50 ms, at 84 MiB/s. The old build was not run there.
