# The baseline

The tag `baseline` is 884c26b: the whole system before any work on speed. Three nodes of two cores,
fresh seeds. Machines A and B are those of [earlier-figures.md](earlier-figures.md).

## throughput.json

15 s runs on A with nothing else running, alternating with 5ad05a4. All audits were clean.

| effects/s | p50 ms | p99 ms | CPU µs an effect | MiB a node |
|--:|--:|--:|--:|--:|
| 12,062 | 8.5 | 28 | 319 | 219 |
| 17,856 | 12.6 | 47 | 230 | 249 |
| 18,180 | 20.4 | 67 | 233 | 260 |
| 24,038 | 28.8 | 89 | 178 | 288 |

So its limit for a p99 of 50 ms is about 18,000. On B, three 20 s runs at 24,000 gave 43, 80 and 463 ms.

My first attempt ran three clusters side by side on A's one disk, and everything was slower: a p99 of 63 ms at
12,000, 92 at 18,000, 152 at 24,000, and 744 and 762 with 30,000 and 36,000 offered.

## wayfarer-peak.json

A copy cut to 120 s, with the burst moved to 80 s.

| machine | effects/s | p50 ms | p99 ms | CPU µs an effect | MiB a node |
|---|--:|--:|--:|--:|--:|
| B | 6,204 | 13.6 | 67 | 470 | 946 |
| A, beside two other clusters | 6,125 | 22.7 | 630 | 608 | 1,032 |

The second does not count: the generator itself ran 501 ms late at p99.

On idle-steps.json, on B, it had a p99 of 58 ms, 443 µs an effect and 305 MiB.
