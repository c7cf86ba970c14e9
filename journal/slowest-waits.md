# The slowest waits of a fleet

## The problem

New work's p99 wait in `bench/fleet.sh` had not moved for three releases: 22 ms in calm and 56 after a rack's loss, against a floor of 3 and 4. The goals were 10 and 20, or 0.4 of 0.8.0's.
[The last attempt](write-path.md) tuned the median with the collector off, and its gains vanished on the whole run. So this one began with the slowest 1%, and judged each change by them.

## Method

A throwaway build, c2dd8b3b, logs every effect and request at its worker, and each node's collections, syncs, checkpoints and handshakes, on one clock. `perf` ran on the same clock, so any tenth of a second can be profiled.
A *write* is one request of a first attempt, and an effect waits for three or four.

Unless a section says otherwise, two builds ran side by side on a quiet machine, with 16 cores each and one disk, and swapped cores between runs. They were stopped before the audit. Sharing the disk and the host makes
both slower, so compare only within a pair. The profiles are from a shared machine.

**Two faults of the generator came first.** Its own collection [fell into the calm window](bugs/TW2-generator-collects-in-the-calm-window.md). And it often [moved itself onto two cores](bugs/TW1-generator-loses-its-cores.md)
after the loss, which I first blamed on my larger heap. Both are mended for every build that is timed here, 0.8.0 included. With only four cores, the generator also makes the failover and the retries look three times worse than they are.

## Where the slowest 1% lay

An effect belongs to the first cause below that overlaps its longest request. These are four runs before this work. The last three have the [asynchronous log](cost-of-a-message.md).

| Share of the slowest 1%, in % | Calm | After the loss |
| --- | --- | --- |
| The failover's 0.4 s | | 17, 7, 11, 9 |
| A node's collection | 65, 52, 57, 93 | 66, 54, 50, 65 |
| The second of the retries and the new workers, or a sync of over 12 ms. The build counts a wait for a core as part of a sync. | 0, 0, 3, 1 | 14, 35, 35, 12 |
| A checkpoint | 2, 3, 2, 2 | 0, 3, 0, 13 |
| Nothing but four slow writes | 33, 45, 37, 4 | 2, 1, 3, 0 |
| **The p99, ms** | 24, 22, 26, 31 | 60, 74, 70, 85 |

The generator's p99 lateness was 1.6 ms at most. A collection hurts only when the node lacks the 0.6 cores that it takes. Just after the loss, with two fifths of the attempts dead, one had a write's p99 at 9 to 14 ms. Ten seconds later it was 35 to 61.

## Collections

A survivor marked every 11 s, for 130 to 265 ms.

| Option | Result |
| --- | --- |
| Fewer live objects | Not built. Of 368,000, no site has over 7%. Tasks are about two fifths, TLS a quarter, and parked polls a seventh. A dozen edits might remove a fifth. |
| Less garbage | Not built. No site has over 7% of that either. |
| Shorter turns for Go's mark workers | Given up on reading the runtime. A turn lasts 7% of the time since the mark began, and only a preemption cuts it. Stopping the world every millisecond would do that, and needs a processor of its own. |
| **A heap that grows with what is live** (1ab16f42) | Below |

A mark takes longer the more is live. So the heap may now reach 14 times that, or a minute's garbage, or 2 GiB for each core, whichever is least. It stays within three quarters of the heap's budget,
and within a quarter if the node has no limit of its own. A batched load has little live, and stays as small as it was.

| Three pairs | Before | With the heap, and the failover's changes |
| --- | --- | --- |
| p99 after the loss, ms | 74, 70, 85 | 56, 38, 52 |
| Collections in those 30 s, on both survivors | 6, 6, 6 | 1, 1, 2 |
| Their share of the slowest 1%, in % | 54, 50, 65 | 0, 0, 1 |
| Calm p99, ms | 22, 26, 31 | 22, 22, 25 |

**This buys the wait with memory, and makes no collection shorter.** ([A later entry](smaller-heap.md) takes it back.) A node with a limit of 2 GiB gains next to nothing. The run is also kind to it: the heap is due at about the time of the loss,
so it is collected in the lull that follows, and lasts from then until the run's end. A long outage would meet a collection on each survivor about once a minute.

**New memory can be very dear.** These virtual machines' hosts took 2 to 13 ms to back 2 MiB, and the core stands still meanwhile. My first version touched the new room at a tenth of a core. It now takes a fiftieth,
so on such a host the heap reached only 1.5 GiB within a run, and a survivor collected at 47 and 66 s. For the figures here the machine's memory was written once beforehand, for both builds alike. 2 MiB then took 0.25 ms.

**The early collection no longer fills the heap** (5de97c61). A node collects in the lull after a loss, and used to fill its room first, so that the runtime would not give that back. With 2.5 GiB of room, filling and sweeping took 240 ms of CPU.
The runtime compares the heap with its goal at the end of the mark. So the goal now stays low until then, and the fillers are gone. In a small program, two early collections left 1,208 MiB in huge pages, against 766 with neither cure.
My first version set that goal below the heap's size if little had been live before, so requests did all the marking for 40 ms. The collector's log showed it, and 1ce0ec9f mends it.

## The failover

New leaders served 70 ms after the freeze, but writes were slow for 80 ms more. A profile showed two causes.

- A new leader replayed its 6,600 small tasks in "spare time", which was 60 ms of a full shard, just as the held calls arrived. It now replays 32 for each partition in a tick, for up to a second (a83264c6). Their leases and chores start that much later.
- A Go client that was told of the silent node went on sending to it for 40 ms, until it left the link. It now stops after 5 ms of silence (d7d73df0). I changed Python and TypeScript too, but their new tests passed without the change: both already turn away at the report.

Writes of over 25 ms in the failover fell from 300, 381 and 446 to 264, 276 and 326. The two changes were not timed apart. A third of the writes of 70 ms is about 300, so this is at its limit until suspicion is quicker.

## The second of the retries

Without collections, this second had half to four fifths of the slowest 1%. For half a second a survivor needs half a core more than before:

| Work | Cores |
| --- | --: |
| 150 handshakes, with their accepts and two HTTP requests each | 0.25 |
| Reading 8,500 retries | 0.15 |
| Keep-alives to the streams on which those wait | 0.13 |
| Folding each retry's task, only to class the call | 0.06 |

The last row is half gone: a resting task now knows its live attempt by a hash (5a4ac5df). I did not time that alone.

Handshakes of workers that have no work yet were meant to go at 300 a second. Two things spoiled that. The hint that says so raced with the client's first dial, and 20 to 340 lost it (233b7df3).
And each worker dials a second node after 250 ms, and that dial kept its place after it had been closed. So the real handshakes all came early, with the retries, and the later places were wasted.
A *lobby* now skips those, and lets 70 a second in at first, rising to 400 after 2 s (d39eac87). No worker waits longer than it could before, but the average one waits about 0.3 s more, which is in no figure.

These are the effects that took over 35 ms in the 3 s from the first retry. Each column is a pair. The host withheld much CPU in the first and the fourth.

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --: | --: | --: | --: | --: | --: |
| Before | 15,500 | | | 5,300 | 5,000 | |
| The hint is not lost | 15,100 | | 2,900 | | | 5,700 |
| **And the lobby** | | 5,100 | 1,500 | | 3,500 | |
| And keep-alives after 130 ms, not 70 | | 3,100 | | 3,600 | | 3,700 |

So the hint alone shows no gain, and the lobby takes off about a third. The last row breaks the promise of 100 ms, and was only to see what keep-alives cost. It gained in its one direct pair, but overall did no better than the row above.

A second peak comes 1.7 s after the first. A client counts a lease from when it sent the Begin, and a retry waits up to 6 s for its turn. So each is overdue when it is granted, and renewals rise from 1,500 a second to 5,500.
If the answer said how long the call had waited, a fifth of all messages in those five seconds would go. That is not built.

## The result

These are three runs of `bench/fleet.sh` in turn, one at a time on 16 cores, with default settings. The new build is f80ca510, which has all of this release's changes. Every audit was clean, and nobody healthy was fenced.

| ms | 0.8.0 | New | Floor | New over 0.8.0 |
| --- | --- | --- | --- | --: |
| Calm median | 11.3, 13.2, 13.2 | 9.8, 9.3, 10.2 | 1.8, 1.8, 1.9 | 0.74 |
| Calm p99 | 23.3, 27.9, 28.8 | 19.5, 18.3, 21.0 | 3.2, 3.4, 4.1 | 0.70 |
| Median after the loss | 18.3, 22.9, 22.7 | 13.7, 12.0, 14.9 | 2.5, 1.8, 2.2 | 0.60 |
| **p99 after the loss** | 66.6, 66.6, 83.5 | 27.3, 28.5, 36.9 | 70.9, 4.9, 8.6 | 0.43 |
| p99.9 after it | 122, 105, 125 | 67, 63, 68 | 131, 69, 74 | 0.55 |
| p99 of the whole run, with the node's return | 59, 63, 76 | **68**, 33, 34 | | 0.55 |
| Every partition serves again | 168, 83, 74 | 88, **180**, 73 | | |
| p99 wait for providers | 317, 199, 272 | **404, 541**, 268 | | 1.48 |
| 99% of orphans resolved, s | 10.2, 10.4, 10.4 | 8.4, 8.4, 8.9 | | 0.81 |
| A node's memory, MiB | 1,347, 1,349, 1,348 | **4,252, 4,256, 4,255** | | 3.16 |

**Both goals are missed:** that after the loss narrowly, and that in calm by far. I did not trace the first run's 68 ms, which lies outside both windows, so probably at the node's return.
Nor did I trace the longer wait for providers. Orphans that are resolved sooner take more of the providers' spare capacity, which would fit.

## What is left to the floor

The first row is from the runs above. The others are from the pairs, before the lobby or with it.

| Part of the p99 | Now | Floor | What stands in the way |
| --- | --- | --- | --- |
| A plain second: four writes in turn | A median effect takes 10 ms in calm and 14 after the loss, and the p99 is twice that | 3 to 5 | **This is now nearly all of it.** A write takes [five passes of a busy shard](cost-of-a-message.md). An idempotent provider's Mark is the fourth write of 40% of effects. |
| The second of the retries | A write's p99 is 28 to 67 ms | 130 to 170, with first dials | Reading the retries and their keep-alives still takes 0.3 cores. |
| The five seconds after it | A write's median is 6 to 8 ms, against 5 | | The retries' own work, and 4,000 needless renewals a second |
| The failover | About 300 writes take 25 to 100 ms | 50 | Suspicion and the election take 70 ms. |
| A collection at full load, about once a minute | A write's p99 is 35 to 61 ms for that second | None | 340,000 live objects with no main owner, and 60 MB of garbage a second |
