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
| **Pause the jobs now and then, and compare** | Chosen. It costs them an eighth of their time. |

A node judges windows of 250 ms, and every eighth is a pause. The rests grow by half if the p98 of writes is more than 1.3 times that of the pauses, plus 0.5 ms. Otherwise they shrink by a fifth.
They stay between 0.1 and 9 times the work, so that every job ends.

## What went wrong

The first version watched the p95 of the time to commit. It left the jobs 80% of the time while clients' p99 rose from 11 to 71 ms. A request also waits in its shard's queue, and for its task to be loaded,
and that is where a job delays it. The pacer now sees the whole wait.

## What is left

The share still swings between 10% and 90%. A likely cause is that compactions and syncs which a job has started go on into the pause, and so raise the figure that it is judged by.
A full backup still [doubles the p99, or a little more](history-files.md#measured). The old rests and the pacer have not been timed in turn on one machine.
