# Short passes, and a thread for the shard

## The problem

A fleet of 2,000 TLS workers at 6,000 effects/s had a p99 of about 35 ms, and 100 to 240 after a rack's loss. A program with the same I/O and no rules has 4 to 6, and 6 to 20.
Stated money changed neither figure. These are three runs of 76 s on a quiet 32-core machine, with the two builds side by side on one disk:

| | Calm p99, ms | p99 after the loss | µs an effect |
| --- | --- | --- | --- |
| 0.6.0 | 52, 28, 33 | 243, 100, 147 | 635, 619, 635 |
| ef811b7, with stated money | 51, 32, 35 | 184, 111, 178 | 639, 617, 640 |

Earlier prototypes had shown that about 70% of that CPU is fixed, and that a shard left [its sockets](wake-ups.md) to other goroutines at this load and never took them back.
Keeping them, with rounds 2 ms apart and one follower fed lazily, saved a quarter of the CPU and made the waits worse. A heap of 2.5 GiB halved the p99 after the loss.
Folded renewals, fewer partitions and an early answer to Begin each gave under 6%.

## How the options were compared

Wayfarer needs more cores than were free, so a lean generator sent the same mix of requests on 6,000 TLS connections. Variants took turns within one run.
It has no forwards, chores or new connections. That misled me: with a node down it kept a survivor 1.1 cores busy, and Wayfarer 1.5. Commit 3a15efa3 has it, and all the switches.

A profile put a fifth of a node's time in the kernel's thread switches and wake-ups. That includes 6% for Go's monitor, which polls fast whenever all processors have been idle.

These are medians of three runs on the quiet machine. A cell has µs an effect, and a request's median wait in ms.

| | 6,000/s | The same, one node down | 15,000/s |
| --- | --- | --- | --- |
| Before | 638; 3.7 | 444; 4.7 | 335; 10.1 |
| A: the shard keeps its sockets and naps, followers sync at once, rounds are 2 ms apart | 484; 4.1 | 334; 6.1 | 287; 12.5 |
| A, and it also writes every answer itself | 466; 4.1 | 326; 6.5 | 256; 14.3 |
| B: A, and heartbeats share the connection of the data | 477; 4.0 | 336; 6.1 | 278; 11.2 |
| B without naps | 514; 3.9 | 372; 5.7 | 276; 10.5 |
| B with rounds 1 ms apart | 528; 3.8 | 367; 5.6 | 273; 10.4 |
| B with rounds 3 ms apart | 444; 4.4 | 306; 6.1 | 270; 10.9 |
| B with four processors | 480; 4.0 | 337; 6.0 | 284; 11.6 |
| B with four, and a napping goroutine for all clients' I/O | 574; 4.1 | 384; 5.2 | 319; 9.7 |

A *nap* is a raw `ppoll`, which keeps the thread and its processor. Sharing the connection gained at most 3%, and was not built, since signs of life must not wait behind data.

## Less CPU gave no shorter wait

I had expected it to. A trace showed commits of 3 ms around syncs of 0.4. A commit needs about five passes on two nodes, and each waited behind a pass
of 1.3 ms that read, judged and answered 30 calls. So a pass now reads twelve connections, and none if a peer or the disk has news.
In single runs on a busy machine, a request's median fell from 3.4 to 2.7 ms with a node down, for 4% more CPU.

These showed no gain there: reading six; sending acknowledgements and answers before judging; waking the writer at the sixth answer.

## Naps made collections worse

With the changes so far, a heap of 1,088 MiB and no Mark at fencing providers, the real fleet had a p99 of 34, 37 and 46 ms, and 123, 193 and 199 after the loss. That was no better.
In all three runs a collection fell in the second of the retries, which had 76 to 98% of the slowest 1%.

A goroutine that the shard wakes waits on the shard's processor until an idle one takes it. The collector's idle workers take none. So the log's lane waited
until the shard was preempted. One run, with one of two nodes collecting without pause:

| A request's wait, ms | p50 | p90 | p99 |
| --- | --: | --: | --: |
| Naps | 11.8 | 32 | 73 |
| No naps | 7.2 | 27 | 68 |
| Naps, but the shard yields for 50 ms once its lane has started late | 6.7 | 22 | 70 |
| **And it then writes all answers itself** | 6.9 | 21 | 40 |

A node now also collects 1.5 s after a peer's loss, if a collection might otherwise fall in the rush. That was not timed alone.

## The result

CPU fell by a tenth. The waits did not move beyond their spread. The builds ran side by side, three times, in turn with the floor.

| | Calm p99, ms | p99 after the loss | p99.9 after it | µs an effect | Serving again, ms |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 39, 33, 28 | 128, 118, 99 | 209, 179, 211 | 632, 624, 607 | 112, 94, 110 |
| 03811fef | 34, 37, 30 | 161, 111, 84 | 247, 159, 122 | 561, 561, 525 | 304, 94, 88 |
| The floor | 3, 3, 3 | 13, 5, 8 | 96, 66, 86 | | |

That commit also has fewer Marks and the release's new features, so the tenth is not this entry's alone. The failover of 304 ms came 2 s after a collection. Its cause was not traced.

In noisy local pairs against ef811b7, batches of 12,000 tasks gave 71,000 and 72,000 effects/s against 61,000 and 62,000.
A lone caller did 227, 213, 250 and 273 against 286, 267, 265 and 323. Turning the heap's pacing off did not cure that, and it was not traced further.

## What is left to the floor

| Part | Now | Floor | What is known |
| --- | --- | --- | --- |
| The median effect in calm, ms | 12 to 14 | 1.8 | Three or four writes in turn. Each waits for a round, and then for five passes and two wake-ups of a lane, around a sync of 0.4 ms. |
| The median with a node down | 25 to 31 | 1.8 | A survivor uses about 1.5 of its 2 cores, so every hand-off queues. This alone is the goal for the p99. |
| The p99 of a second with a collection | 90 to 250 | 3 | About half of the slowest 1%. A survivor marks 330 MiB for 140 to 240 ms, every 13 s. |
| The p99 of the second of the retries | 114 to 202 | 121 to 151 | A third to a half of the slowest 1% |
| The p99 of the second of the loss | About 125 | 51 | Under a tenth of the slowest 1% |

Garbage was not cut at its source. A survivor still makes about 60 MB a second, and no site has over 7%. By profile, reusing the messages around the Raft library would save about a sixth.
Work that the lean generator lacks is the next thing to measure: forwarded calls, renewals that are split by partition, and the handshakes of workers that dial a second node.
