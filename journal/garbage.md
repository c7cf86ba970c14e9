# Less garbage, and what a mark costs

## The problem

About half of a fleet's slowest 1% fell in collections. A survivor of a rack's loss made 60 MB of garbage a second, and marked for 140 to 240 ms every 13 s.
The aims were a third of that garbage, and a mark of under 30 ms. **Both were missed.** Garbage fell by a quarter to a third, and the mark did not move.
So the heap still needs [its room](short-passes.md), and a node's memory is as it was.

## Garbage

These are 10 s of a survivor's allocations, in a fleet of 400 TLS workers at 3,000 effects/s, with all three nodes and the load on four shared cores. About 35 MB of each is growth.
Each row is one run. A node with more CPU to spare runs more rounds, which the Raft library's own part shows.

| Build | MB | Of which in the library |
| --- | --: | --: |
| Before, on a build between 2ff9d371 and 653dab8b | 357 | 108 |
| Envelopes and Raft messages are reused, both ways | 264 | |
| Marks' and renewals' calls are too, but received envelopes are not | 297 | |
| All of these, and the two changes below | 228 | 68 |

**Envelopes and Raft messages** were a third of all garbage. The transport frees them once they are encoded, and the last loop that reads one frees it too. Frames' bytes and
forwarded calls are never reused, since the log and parked calls keep them. The simulator frees what it delivers, so a late reader would meet another message there.

The library's answers point to the fields of their questions. So a decoded message is reused, and its numbers are not. A test fails if a new version keeps an append that it has rejected.

**Marks and renewals** each took a pooled call with its buffer, and gave neither back. That was 7%. Reads still do, which is about half of it.

One node that led 53,000 live attempts, from one client, showed two more. The first change took its 8 s from 598 MB to 530 and 552. The second was not measured alone.

| Source | Part of its garbage | Change |
| --- | --: | --- |
| Each Finish in a large task read its Begin from the store, on the loop, to see what it required. That was also 5% of the loop's time. | 9% | A step notes that its Begin required nothing. |
| A renewal of over 16 KB was decoded, encoded and decoded again. | 5% | It is decoded once, up to 256 KB. |

## The mark

Bytes do not set its time: four fifths of the live heap is histories and packed tasks, which have no pointers. That node's mark took about 150 ms of CPU, or 2.5 µs for each task that it led.
Such a task is five or six objects. Six tenths of the time goes to finding the span that a pointer leads into, each a miss of the processor's cache. A TLS connection is about 40 objects, and has no goroutine.

I expected a sixth from keeping leases in pages, named by number, which removes a fifth of the objects. In one pair of runs the marks took 125 to 184 ms, against 87 to 118.
The host was noisy, but the profile showed no gain either, so it was not kept. It came back [with other cuts](marks.md). Its code was lost.

These were considered and not built:

- **Leaders that keep resting tasks packed, as followers do.** Only this would cut the mark several times over. But leases, chores, waiters and answers point into a led task, and each call
  would copy its 3 KB out again, which would triple the history's garbage. It needs a fold that works on bytes that may move.
- **Blocks of history cut from large pages.** One task that waits for days would hold its page.
- **A fork of the Raft library.** It allocates each message and each of its numbers.

## 200,000 live attempts

One run at five times the peak, on a 32-core machine whose host withheld 7% of the CPU, gave no figure for the wait. The generator's own collection ran from 37 s to 89 s, its work began 12 s late,
and the run collapsed to 1,100 effects/s. A node then marked 700 to 950 MiB for 170 to 320 ms, every 4 to 12 s.
The next try should spread the generator out, with `workers: 8` and `--processes 8`. [That run](marks.md#higher-rates) found the nodes short of CPU.

## What is left

| Of the last row's garbage | % |
| --- | --: |
| The Raft library's messages | 24 |
| Entries' bytes: the leader's copy, and followers' frames | 14 |
| Histories and packed tasks, much of it growth | 14 |
| Decoding clients' calls, and the calls of reads | 10 |
| The rest, in over 500 places, none above 2% | 38 |
