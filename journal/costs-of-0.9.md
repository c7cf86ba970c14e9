# What the cures of 0.9.0 cost

The cures put a check on every new fact, and record more of a step's answers. Does the main job notice?

`bench/fleet.sh` ran three times for each of 0.8.0 (cec7f548) and 8bda5bf7, in turn, on an idle machine of 32 cores. Every audit was clean, and no healthy attempt was fenced.

| | 0.8.0 | 8bda5bf7 | Ratio of medians |
| --- | --- | --- | --: |
| New work's median wait in calm, in ms | 13.3, 11.9, 12.5 | 13.6, 12.6, 12.6 | 1.01 |
| Its p99 in calm | 33.3, 24.8, 25.5 | 30.7, 26.5, 29.7 | 1.16 |
| Its p99 in the 30 s after a rack's loss | 55.3, 45.6, 56.6 | 65.5, 57.6, 47.9 | 1.04 |
| The nodes' CPU for an effect, in µs | 610, 590, 599 | 619, 611, 600 | 1.02 |
| Seconds to resolve 99% of the orphans | 9.2, 8.4, 9.5 | 10.6, 10.1, 9.8 | 1.10 |

Every median is higher. The ranges overlap in all rows but the last, so the orphans probably do take longer. That is not traced. Each run draws its own seed, and an earlier set of 0.8.0's had 9.9 to 10.8 s.

The floor was not run beside these. [The core's entry](core.md) has the cost of its check alone.
