# One node with 100 million tasks

## The problem

A node with 100 million tasks should keep 80% of a new store's peak, stay within `--memory`, and serve within 10 s of a kill. The largest run had 20 million.

## The run

`bench/old-store/large.sh` first ran on a quiet 32-core machine, before the changes below. The node had 20 cores while it was filled through its API, and then two cores and 1 GiB.
Its state was 41 GB, of which 6.3 were tables. The machine had 128 GiB, so the files could stay in the page cache, and **a cold disk was not tried.** Each peak lasted 25 s.

| | Effects/s | A new store, run next | Ratio |
| --- | --- | --- | --- |
| After 130 s of reading its names | 51,249, 39,855, 50,107 | 55,260, 50,875, 52,714 | 93%, **78%**, 95% |
| Once more, just after 3 s of random reads | 37,772 | | **71%** of their mean |
| Just after a start, and just after a kill | 34,236, 25,642 | | **65%, 48%** |

So the four warm peaks kept 85% on average. I guess that the two low ones met a compaction, but did not record that. The node was whole 0.8 and 1.1 s after a kill, and all 14,901 sampled reads were right.
It took **1,107 MiB,** where a new store took 730.

The trials below used a stand-in that fits a small disk: 100 million keys as long as a task's, with no history files. They ran on three cores of a busy machine.

## Memory

I expected the filter of names to be the cause, since it takes 96 MiB. But that is in Go's heap, which kept to its budget. The excess was in C's heap, where Pebble has its cache of 96 MiB.

| After 25 s at the peak, one run each, MiB | C's heap and the like | Go | Most in all | Effects/s |
| --- | --: | --: | --: | --: |
| An arena for each thread | 272 | 590 | 926 | 16,644 |
| [One arena](bugs/SG11-a-large-store-passes-its-memory.md) | 145 | 621 | 839 | 16,771 |

Another run without the change reached 995 MiB in 20 s. With it, one of 90 s that ended at the peak took 796.

## The second run

The steps of `large.sh` ran once more at d67c4361, with that fix and the faster reading of names. The state was 41.6 GB, again in the page cache. Peaks lasted 15 s, and the one just after the first start was left out.
Nothing else ran on the machine, but its host was uneven, as the new store's figures show.

| | Effects/s | A new store, run next | Ratio |
| --- | --- | --- | --- |
| After 173 s of reading its names | 37,112, 42,084, 34,124 | 56,245, 40,644, 35,791 | **66%**, 104%, 95% |
| Just after a kill | 23,615 | | **53%** of their mean |

The three warm peaks kept 85% in sum. The wait for the names was given up at 170 s, while the node still read, so its filter may not have been whole.
The node took at most **930 MiB** of its 1 GiB. It was whole 1.1 s after a kill, and all 11,265 sampled reads were right.

## Reading the names

Until a partition's filter has all stored names, each new task costs a lookup. At this size that is 35 µs, and half of the node's CPU at its peak.
The scan went on only after a save, and booked its waits for the loop as work. Now any change lets it go on once its rest is over, and it books the time of its read.

| Beside 6,000 effects/s | Names read in about 23 s, millions | So all would take | p99, ms |
| --- | --- | --- | --- |
| Before | 6.1, 2.9 | 6 to 13 minutes | 71, 8 |
| After | 19.4 | 2 minutes | 13 |

The 71 ms had a wait of 2.4 s in it, in the start after a stop at the peak. An overloaded node still gives the scan only a tenth of its time.
A stored filter would spare the scan. I did not build that: a filter that lacks one stored name would let its task book again, so it would need the marks, checksums and mending of the state.

## Waits of 22 s while filling

An earlier filling had waits of up to 22 s, and no record of why. I blamed Pebble, since a compaction of L0 took up to 21 s in the stand-in. But that filling took 500,000 keys a second, and L0 never stopped its writes.

Shedding gives the same waits with no help from the store. An **empty** node with 12,000 tasks in flight shed 98,099 requests in 29 s, and its longest wait was 22.5 s. With 4,000 it shed none, and the longest was 0.3 s.
The large filling made 217,000 effects a second. Each full half minute of it shed 52,000 to 124,000 requests and had a wait of 11 to 29 s, with no trend as the store grew.

A task that was shed comes back in [a lane of its own](scheduler.md), which takes 1,500 a second while fresh work is delayed. The driver starts a fresh task as each one ends, so that delay never ends.
A task that has waited a second in the lane is shed again, and keeps no place in the line. So a few lose twenty times running. I left that, since it needs an overload that lasts.

## The scale model

`BenchmarkScaleModel` ran beside the filling, on four cores of its own. [history-files.md](history-files.md) describes it.

| Stands for | Heap, MB | Seconds to open | CPU µs a task | Erasing ten tasks, MB written | Erasing the oldest thirtieth, MB | Its CPU, s |
| --- | --: | --: | --: | --: | --: | --: |
| 32 GB | 4.1 | 0.05 | 17 | 1.5 | 0.8 | 0.1 |
| 64 GB | 4.0 | 0.11 | 21 | 1.6 | 7.7 | 0.3 |
| 128 GB | 5.6 | 0.21 | 28 | 1.7 | 3.2 | 0.4 |
| 256 GB | 9.1 | 0.35 | 31 | 1.8 | 220 | 7.5 |
| 512 GB | 13.4 | 0.63 | 30 | 2.2 | 395 | 12.5 |
| 1 TB | 21.5 | 1.20 | 33 | 2.9 | 1,060 | 29.1 |

Memory and the time to open grow no faster than the store. A task's cost doubles. The large erasure still jumps at 256 GB.

The likely cause is the model's own. I found it by reading, and **no run has confirmed it.** The oldest thirtieth includes some of the ten scattered tasks that a smaller size has already erased.
Their keys hold tombstones, and `bury` takes any deleted value that is no pointer for a payload in Pebble's tables. That debt is one range, so the round compacts all tables between the first such key and the last.
By chance there are about 0.7 such keys at 64 GB, two at 128 GB and five at 256 GB. To check it, have the model pass over tasks that it has erased.

## How far from the floor

The floor is a new store's peak, here 53,000 effects a second.

| | Share of it | What takes the rest |
| --- | --: | --- |
| With the names read | 71 to 95% | Not profiled. Compactions rewrite each key at each level, and the filter mistakes up to 7% of new names. |
| Before that | 48 to 65% | A lookup for each new task, with too little cache for the tables' own filters. |
