# Pacing background work

## The problem

Each job had its own fixed rests, tuned on a young store at its peak. A backup rested up to 24 times as long as it worked, and so ran at 5.4 MB/s on nodes that carried a tenth of their peak.
Retention rested twice as long. Neither knew of the other, or of what it did to new work.

## Options

| Option | Result |
| --- | --- |
| Fixed rests for each job | As above. |
| A rate that the operator sets | Not built. The right rate changes with the load. |
| A fixed target for the delay of writes | Not built. A calm write takes 2 ms on one site and 70 ms across two. |
| Compare with the delay before the job began | Not built. Retention never ends, and the load changes during a long job. |
| **Pause the jobs now and then, and compare** | Chosen. It costs them a sixteenth of their time. |

A node judges windows of 250 ms, and every sixteenth is a pause. Windows without jobs teach it the calm p99. A write is late if it takes 1.4 times that, plus 0.5 ms.
Each window multiplies the rests by a factor that grows with its share of late writes, and is 1 at 1%. So they settle where 1% are late over time.
They stay between 0.1 and 9 times the work, so that every job ends.

## What went wrong

**The first version watched the p95 of the time to commit.** It left the jobs 80% of the time while clients' p99 rose from 11 to 71 ms. A request also waits in its shard's queue, and for its task to be loaded,
and that is where a job delays it. The pacer now sees the whole wait.

**The second judged each window's p98 alone,** and its share swung between 10% and 90%. I blamed compactions that run on into the pause. But a window has a checkpoint in it or not,
and the rests grew by half or shrank by a fifth, so noise alone drove them up.

**The third forgot a busy spell too slowly.** The benchmark closes its tasks in a rush just before they fall due, and the pacer took those waits for calm. Its calm figure now falls by up to 14% in a window, not 5%.

**That made it forget stalls which no job causes.** After a few pauses without one, it blamed the jobs for the next. Its test of such stalls fell to a share of 0.74, and the bound was lowered from 0.75 to 0.70.
The calm figure is now the second worst p99 of the last sixteen calm windows. A busy spell is told from a stall by the median, and is forgotten at once. The bound is 0.75 again.
Of 60 other seeds, ten had been below it, down to 0.47. With this change alone the least was 0.82. With [the next](#pausing-together), three were below it, at 0.68 or 0.69. It now [keeps 32 windows](bugs/open/VF9-the-pacer-blames-a-job-for-other-stalls.md).

**A snapshot's sender booked its waits as work.** It timed a page on the loop, with the waits for the lane and for the next pass. It now times the read.

## Measured

The second and third ran in turn, three times each, on a quiet 32-core machine: 6 million tasks and what each run added, under 6,000 effects/s. The calm p99 was 10 to 12 ms.

| | Second | p99, ms | Third | p99, ms |
| --- | --- | --- | --- | --- |
| A full backup, MB/s | 101, 45, 56 | 17, 14, 17 | 98, 113, 98 | 14, 16, 17 |
| A rebuild, s | 21, 21, 24 | 18, 14, 14 | 12, 14, 15 | 16, 16, 15 |
| 100,000 tasks fall due, s | 20, 22, 22 | 17, 18, 22 | 12, 12, 12 | 24, 26, 26 |

The changes were not timed apart. The backup's rate is the pacer's doing, and its worst wait fell from 61-105 ms to 27-42 once the command also synced every 2 MiB.
The rebuild has the sender's change too, and retention one iterator for all of a checkpoint's deletions. [history-files.md](history-files.md#measured) has the figures that led to the next change.

## Pausing together

With all jobs at once the p99 was 68 ms against a calm 14, and yet the pacer left the jobs 88% of the time. I logged its windows during retention. Its pauses were as slow as its other windows,
and its calm figure climbed from 5 to 17 ms in 25 s. Each node paused at its own times. So it still followed its peers' jobs, took their delay for calm, and let its own jobs run faster.

Windows now follow the wall clock, so all nodes pause together. A node whose clock is off by a window pauses alone, as before. The median may also rise by only 30%, plus 0.5 ms.

These trials had three nodes with 2 million tasks, under 1,500 effects/s. Nodes, load and jobs **shared three cores** of a busy machine. The calm p99 after each was 13 to 17 ms, but once 27 and once 100.

| Pacer | Tasks due | Shrunk a second | The jobs' share | New work's p99, ms |
| --- | --: | --- | --- | --- |
| As before | 200,000 | 4,200 | 0.49 | 59 |
| With the new calm figure, pausing together | 80,000 | 3,000 | 0.31 | 51 |
| And with the median | 60,000 | 1,800 | 0.23 | 38 |
| As before, twice, in turn with the next | 60,000 | 5,200, 4,200 | 0.75, 0.90 | 48, 75 |
| **As it is now** | 60,000 | 2,000, 2,000 | 0.17, 0.36 | 34, 38 |

So the p99 fell by about two fifths, and retention takes over twice as long. That still **misses** twice the calm figure.

- I first dropped the extra pauses of jobs that are at their slowest. A node then took up to a minute to learn of stalls, and 8 of the test's 60 other seeds fell as low as 0.12. They are back, but count only if their median is calm.
- Letting the p99 rise by only 20% failed the test of a job that delays writes, and so did 30% with those pauses. It stays at 40%. The second and third rows had 30%.

**All at once** ran one time on those three cores, with that 30%. All jobs ended, and they were held to 11% of the time, which is nearly their least. The p99 was still 71 ms against a calm 17.
Fifty requests had to be sent again, and all 11,173 sampled reads were right. In three minutes of tasks that fell due as they came, beside 6,000 effects/s and a backup, a node's backlog reached 1,387 and fell again.

This pacer has not run on a quiet machine. [The last section](#the-present-pacer-at-full-size) has 20 million tasks and 30 minutes on a busy one.

| What is left above the calm p99 | Why the pacer cannot remove it | Its part |
| --- | --- | --- |
| Each job's least share | Four jobs keep a tenth each. | Not timed apart |
| An erasure that is short of time | It stops resting, and ignores pauses. The benchmark's `--erase-within` of 80 s makes it so after 10 s. | Not timed apart |
| The node that is rebuilt | It leads nothing, so it sees no writes. And each commit must wait for both other nodes. | Not timed apart |

## The present pacer at full size

Each figure is **one run** of `bench/old-store/run.sh` at d67c4361. Each of three nodes had two cores and 1 GiB, and the load and the backup had one core each.
**Other work shared the host and its disk,** with a load average of 39 to 70 on 32 cores. To fit that disk, payloads had 32 bytes in place of 64, so 20 million tasks took 6.7 GB on a node.
The calm p99 was 16.5, 20.0 and 14.9 ms.

| Under 6,000 effects/s | Goal | Result | The jobs' share | New work's p99, ms |
| --- | --- | --- | --: | --: |
| A full backup of 4.0 GB | 60 MB/s | **41 MB/s** | 0.66 | 30 |
| A rebuild of 6.8 GB | 150 MB/s | **119 MB/s.** 54 requests were sent again, at the kill. | 0.77 | 31 |
| A million tasks fall due at once | None shed | None shed; 220 s | 0.52 | **40** |
| Erasing them | Writes at most twice what it keeps | 61 s. A node wrote 1.3 GB, new work included, and kept 7.0 GB. | 0.90 | 18 |
| An incremental backup after eight minutes, with those tombstones | In proportion | 619 MB in 31 s, against 97 s for all | 0.90 | 14 |

All 26,016 sampled reads were right. Retention gave 2.3 times the mean calm p99, and the backup and the rebuild 1.8 times.

The backup and the rebuild **miss their rates.** The earlier pacer gave 123 and 208 MB/s, but on a quiet host, with larger records and four cores for the backup.
So this run cannot say what the pacer's change cost. With no rests at all, these shares would give about 62 and 154 MB/s.

**All jobs at once failed.** In the limit of 480 s, neither retention nor the backup ended. New work fell to 4,137 effects/s with a p99 of 60 s, and 4.7 million requests were refused.
The cluster did not recover. The next 481 s had 536 effects/s, and the erasure did not end. The 15 s after that had 14 effects/s. A node that was then killed took 181 s to be whole.
The driver counted 84 unexpected answers. The ten that it printed were FENCED, which is right after such waits. No reads were sampled afterwards.
This run's cores were not reserved for it, and the nodes' logs were not kept, so **the cause is not traced.** Treat it as a fault of the ledger until a run on free cores shows otherwise:
`run.sh fill`, then `run.sh settle calm together calm kill reads`.

Closing the million at up to 11,000 a second shed nothing this time, so the earlier shedding is still not traced. Closing is a caller's work and is not paced. In its worst seconds, new work's p99 was 90 to 180 ms.

**30 minutes.** On a new cluster with the same cores, and payloads of 64 bytes, 1,200 tasks of five effects came each second and fell due after 60 s. A backup followed, and `--erase-within` was six minutes.

| Minute | 3 | 6 | 12 | 18 | 24 | 30 |
| --- | --: | --: | --: | --: | --: | --: |
| A node's memory, MiB | 735 | 765 | 775 | 764 | 766 | 777 |
| Its tasks that are due | 0 | 0 | 0 | 65 | 0 | 0 |
| Its oldest debt of erasure, s | 105 | 62 | 46 | 125 | 173 | 173 |
| New work's p99, ms (calm: 9.2) | 13 | 14 | 28 | 21 | 17 | 17 |

Nothing was shed, no answer was wrong, and no node took more than 913 MiB. At each of ten looks, all sampled tasks from 100 s before had shrunk. The backup never warned that it was behind.
Four of the ten spans had more than twice the calm p99. In samples about 15 s apart, a node's count of due tasks twice jumped, to 16,946 and 25,406, and was under 2,000 by the next.
That is more than can fall due in the time, and [VB19](bugs/VB19-due-count-jumps.md) has the likely cause.
