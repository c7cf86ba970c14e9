# 200,000 live attempts

## The problem

Asked for 30,000 effects a second with 200,000 live attempts, the nodes [ran out of CPU at 21,200](marks.md#higher-rates). [A run of 0.3.0](release-figures.md) had carried 29,600. That looked like a slowing.

**It was another workload.** 0.3.0 ran `peak5`: `wayfarer-peak.json` at five times its rate, from one client that batches, without TLS.
The slow run was `fleet-secure.json` with TLS, from eight processes. Which of the differences costs the most was not measured.

## The same workload, old and new

These are three turns of `peak5` without its burst, measured from 45 to 80 s, on a quiet 32-core machine and its disk. The three nodes had two cores each. Each build had its own generator, on 14 cores.

    EDIT='.bursts = [] | .warmup_s = 45 | .duration_s = 80' bench/run.sh peak5

| | 0.6.0 | d67c4361 | 0.3.0's one run |
| --- | --- | --- | --- |
| Effects a second | 325; 29,650; 29,642 | 29,556; 29,581; 29,725 | 29,608 |
| Live attempts, thousands | 49, 204, 203 | 202, 203, 203 | 203 |
| CPU µs an effect | Collapsed, 175, 173 | 164, 169, 165 | 177 |
| Median wait, ms | 25,330; 82; 70 | 40, 79, 51 | 71 |
| p99, for a goal of 100 | 62,554; 776; 562 | 496, 906, 642 | 632 |
| The generator's lateness at its p99, ms | 4,383; 108; 100 | 77, 123, 90 | 9 |
| Healthy attempts fenced | 207,371; 0; 0 | 0, 0, 0 | |
| A node's memory, MiB | 2,354; 1,986; 1,981 | 1,736; 1,780; 1,769 | 1,963 |

**The rate has not fallen, and the goal for the wait is missed.** Wayfarer failed all of 0.6.0's runs, and the second new one, because its generator ran late. It reported no other failure.
So part of each p99 is the generator's. The collapse in 0.6.0's first run was not traced, and nothing here shows that the new build cannot collapse too.

## Against the first working version

These are three turns of `throughput.json` with 36,000 effects a second offered, for 12 s after a warm-up of 3. All audits were clean.
Each ran on its own cores while a run above drained on the same disk. 884c26b's first was beside the collapsed one.

| | 884c26b | d67c4361 |
| --- | --- | --- |
| Carried, thousands a second | 15.8, 29.6, 27.7 | 35.5, 35.8, 36.1 |
| p99, ms | 4,977; 1,292; 1,605 | 50, 75, 74 |
| CPU µs an effect | 289, 147, 157 | 117, 120, 118 |

## What is left to the goal

| Of `peak5`'s p99 of 642 ms | Evidence |
| --- | --- |
| Busy nodes | They use 4.9 of their 6 cores. With few live attempts, and 4.2 cores in use, the p99 is already 74 ms. |
| The generator | It is 90 ms late at its own p99. |
| Collections, probably | They were not traced in these runs. [An earlier build](garbage.md#200000-live-attempts) marked for 170 to 320 ms at this size, every 4 to 12 s. |
