# The runs behind the figures of 0.3.0

[Performance](../docs/performance.md#method) has the method, and [the last section](#goals-and-method) what was particular to these. These are all the runs, in the order
in which they ran. None was dropped or repeated. *Withheld* is the CPU time for which the virtual machine waited for its host, over the whole run.
The first two series are of earlier states of 0.3.0. The docs quote the last three.
The commits of these builds of 0.3.0 are no longer in the history, which has their work as one commit, 4eab22e2.

## The first series

0.2.0 is d979f05, and 0.3.0 is an early build. A run was `fleet-rack-loss.json` with TLS and then the batched rates, and took about 190 s.

| Release | Withheld, s | p99 before, ms | p99 after | p99.9 after | CPU an effect, µs | 99% resolved, s | Batched, within 50 ms | Batched, peak |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| 0.2.0 | 430 | 324 | 1,090 | 1,663 | 632 | 9.4 | 30,000 | 45,978 |
| 0.3.0 | 335 | 73 | 205 | 424 | 566 | 10.3 | 40,000 | 59,505 |
| 0.2.0 | 364 | 142 | 5,898 | 8,847 | 631 | 9.6 | 40,000 | 56,333 |
| 0.3.0 | 2 | 23 | 48 | 162 | 574 | 9.5 | 50,000 | 66,410 |
| 0.2.0 | 2 | 86 | 639 | 991 | 631 | 9.1 | 50,000 | 58,460 |
| 0.3.0 | 4 | 28 | 195 | 438 | 601 | 10.5 | 50,000 | 75,461 |

The host was busy during two runs of 0.2.0 and one of 0.3.0, so the medians favour 0.3.0. That does not explain the missed goal: two quiet runs of 0.3.0 gave 48 and 195 ms.

## The second series

This ran on a fresh machine of the same kind, and 0.3.0 is a later build. A run was the bare ledger, the release under the same driver, `fleet-secure.json` for 0.3.0 only, and one caller for 9 s.

| Release | Withheld, s | Bare, effects/s | The release | Its CPU an effect, µs | One caller's p50 and p99, ms | Three bare syncs' p50, ms |
| --- | --: | --: | --: | --: | --- | --: |
| 0.2.0 | 0 | 738,725 | 46,072 | 99 | 2.86, 3.69 | 1.26 |
| 0.3.0 | 6 | 720,558 | 57,763 | 73 | 2.64, 3.26 | 1.40 |
| 0.2.0 | 3 | 611,112 | 37,405 | 116 | 3.42, 6.11 | 1.59 |
| 0.3.0 | 95 | 631,287 | 50,815 | 83 | 2.64, 3.28 | 1.48 |
| 0.2.0 | 0 | 677,502 | 40,666 | 107 | 2.91, 3.60 | 1.30 |
| 0.3.0 | 9 | 753,570 | 57,189 | 74 | 2.66, 3.64 | 1.33 |

| `fleet-secure.json` | p99 before, ms | p99 after | p99.9 after | CPU an effect, µs | Serving again, ms | Providers' p99 rose, ms | 99% and all resolved, s | Memory, MiB |
| --- | --: | --: | --: | --: | --: | --: | --- | --: |
| First run | 38 | 113 | 553 | 596 | 764 | 131 | 10.4, 14.5 | 2,214 |
| Second | 56 | 124 | 346 | 585 | 125 | 264 | 10.6, 21.9 | 1,010 |
| Third | 26 | 87 | 260 | 590 | 91 | 537 | 10.3, 16.5 | 1,023 |

The generator's own p99 lateness after the loss was under 2 ms in all three. The first run's slow takeover and doubled memory came with a quiet host, and their cause is not known.

## The third series: stalls, sustained load, memory and overload

These are single runs of a third build of 0.3.0, one after another on a fresh machine. At most 1.6 s was withheld in any.

| Case | Its own figure | Bystanders' p99, ms | Their worst wait | Peak, MiB |
| --- | --- | --: | --: | --: |
| `doubts` | 0.5 s | **114** | 117 | 265 |
| `settle-closed` | 1.5 s | **136** | 141 | 538 |
| `cancel-close` | 767 cancels/s | 6 | 9 | 199 |
| `list-effects` | 16.5 s | 7 | 9 | 225 |
| `get-task` | 2.5 s | **88** | 98 | 1,044 |
| `huge-readers` | 139 pages/s | 8 | 26 | 804 |
| `pending` | 0.5 s | 13 | 29 | 487 |
| `payloads` | 84 MiB/s | 26 | 35 | 803 |
| `late-claims` | 0.0 s | 5 | 5 | 369 |
| `amendments` | 1.4 s | 22 | 23 | 491 |
| `amended-receipts` | 3.6 s | 11 | 16 | 803 |
| `needs` | 3.9 s | 9 | 20 | 582 |
| `after-changes` | 0.8 s | 20 | 20 | 523 |
| `checks` | 9.7 s | 14 | 40 | 777 |
| `tenant` | 55,268 effects/s, none fenced | 47 | 66 | 817 |
| `waiters` | 2.3 s | 7 | 28 | 165 |
| `providers` | 0.2 s | 12 | 12 | 211 |
| `costly` | 140 claims/s | 10 | 24 | 795 |
| `unknown-tokens` | 4,517 reports/s | 8 | 12 | 642 |
| `growth` | 287,657 decisions | | | 663 |
| `full` | 61,721 of 61,721 finished, in **32.0 s** | | | 225 |
| `provider-quota` | The first set 10,000 | | | 211 |
| `flood` | **8.7 s** against 5.5, none fenced | | | 915 |
| `stutter` | The lease held for 6.6 s | | | 82 |
| `starved` | None of 218,106 fenced | | | 794 |
| `stop` | 289 ms | | | 818 |
| `ulimit` | 0.3 s | | | 160 |
| `keep-alive` | All served | | | 343 |
| `frozen-workers` | A check took 154 ms against 53 | | | 98 |
| `patience` | Waited 5.0 s | | | 82 |
| `rack-trip` | 8.9 s against 6.7 | | | 769 |
| `restart` | Answers after 0.2 s, worst wait 76 ms | | | 1,188 |
| `memory` | Took 208,573 claims | | | 615 |

No leader changed in the cases with bystanders. `growth` to `stop` ran beside `ulimit` to `memory`, on 16 cores each and one disk, which may have slowed `full` and `flood`.
`list-effects` passes, but took twice the 8.4 s of 0.2.0's last run, which was on another machine.

| Batched, 12,000 tasks in flight | Effects/s | CPU an effect, µs | p50, p99 and worst wait, ms |
| --- | --: | --: | --- |
| 4 s | 85,027 | 57.6 | 142, 259, 317 |
| 120 s | 73,128 | 69.1 | 141, 483, 712 |

`peak5`, without its burst and measured from 45 to 95 s, had 203,011 live attempts and 29,608 effects/s, at 177 µs each. Waits were 71 ms at p50, 632 at p99 and 1,282 at p99.9.
The generator collected four times, for about a second each; its lateness was 9 ms at p99 and 207 at p99.9, so some of the tail is its own.
Each node collected 14 times in those 50 s, with about 900 MB live. Their medians were 273, 264 and 238 ms, their longest 408, 340 and 367, and their longest pauses 1.4, 6.3 and 4.0.

`overload` measured a capacity of 37,413 effects/s, and finished 117% of that in the surge, so 2,000 closed trips understate the capacity. Fresh work's p99 was 16 ms before.
After the surge it was 2,474 ms at 5 s, 938 at 10 s, 75 at 14 s and 209 at 19 s. The generator was not punctual throughout: 8 ms late at p99, and 98 at worst.

## The fourth series

This repeats the first, on a fresh machine. 0.3.0 is build 12 of [the outside check](independent-check-level-2.md).

| Release | Withheld, s | p99 before, ms | p99 after | p99.9 after | CPU an effect, µs | 99% resolved, s | Batched, within 50 ms | Batched, peak |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| 0.2.0 | 1 | 93 | 1,098 | 2,114 | 628 | 9.5 | 30,000 | 61,579 |
| 0.3.0 | 3 | 23 | 73 | 165 | 598 | 9.1 | 70,000 | 82,417 |
| 0.2.0 | 2 | 81 | 569 | 938 | 613 | 8.6 | 30,000 | 56,416 |
| 0.3.0 | 3 | 23 | 93 | 239 | 584 | 9.0 | 60,000 | 84,620 |
| 0.2.0 | 3 | 63 | 573 | 856 | 627 | 8.4 | 40,000 | 50,418 |
| 0.3.0 | 5 | 27 | 92 | 217 | 587 | 10.1 | 70,000 | 84,436 |

The first run failed because its generator started trips 176 ms late at p99. It is counted. 0.2.0 kept less within 50 ms here than on the first machine, where its quiet run kept 50,000.

## The fifth series

This repeats the second, on a fresh machine, with the latency floor in 0.2.0's turns. 0.3.0 is that check's build 13, which adds a bound on the bytes that wait for a loop.

| Release | Withheld, s | Bare, effects/s | The release | Its CPU an effect, µs | One caller's p50 and p99, ms | Three bare syncs' p50, ms |
| --- | --: | --: | --: | --: | --- | --: |
| 0.2.0 | 0 | 695,473 | 47,113 | 94 | 2.77, 3.49 | 1.34 |
| 0.3.0 | 2 | 740,950 | 87,364 | 57 | 2.58, 3.12 | 1.28 |
| 0.2.0 | 0 | 743,218 | 50,887 | 90 | 2.68, 3.44 | 1.25 |
| 0.3.0 | 4 | 778,881 | 88,419 | 56 | 2.93, 3.77 | 1.46 |
| 0.2.0 | 0 | 653,888 | 51,214 | 92 | 2.48, 3.02 | 1.32 |
| 0.3.0 | 2 | 717,307 | 74,751 | 65 | 3.05, 3.97 | 1.53 |

| `fleet-secure.json` | p99 before, ms | p99 after | p99.9 after | Longest | CPU an effect, µs | Serving again, ms | Providers' p99 rose, ms | 99% and all resolved, s | Memory, MiB |
| --- | --: | --: | --: | --: | --: | --: | --: | --- | --: |
| First run | 22 | 52 | 110 | 4,096 | 587 | 89 | 315 | 10.0, 14.2 | 1,122 |
| Second | 24 | 83 | 158 | 10,748 | 600 | 98 | 195 | 10.4, 22.0 | 1,089 |
| Third | 26 | 87 | 186 | 1,556 | 606 | 121 | 215 | 10.5, 20.8 | 1,057 |

The generator's p99 lateness was 1.2, 1.2 and 1.3 ms, and under 5 ms in every second after the loss. The loss was at 65 s. Of the slowest 1% of waits, only 5 to 15% began
at 66 s, and 70 to 84% began in two or three of the seconds from 71 to 78, when the retries arrive. So the takeover is not what sets the p99.

| The floor | p99 before, ms | p99 after | p99.9 after |
| --- | --: | --: | --: |
| First run | 3.2 | 6.4 | 94 |
| Second | 4.3 | 8.0 | 88 |
| Third | 3.7 | 12.7 | 97 |

## Goals and method

The fleet ran for 100 s, with 35 s of warm-up, and a node fell silent for the last 35 s. It missed its goals for the p99 (15 ms before and 30 after), the p99.9 (100 ms), CPU (250 µs) and the providers' rise (150 ms).
It met those for resolving claims (11 s) and fencing (none), and in two runs of three that for serving again (100 ms). Each release ran with its own Wayfarer, and that of 0.2.0 [added stalls](fleet-generator.md).

The first 5 s of resolving are the lease. If new work kept the providers 87% full, the floor would be 13 to 16 s, but orphaned trips make no calls while they wait. The last claims are at the lookup provider, whose bound is 14 s.

The *bare ledger* checks epochs, slots and budgets in flat tables, and syncs each write on two of three nodes. It has no elections, recovery, leases, keys or long-term store, and is not in this repository.
0.3.0 reached 11.4% of its rate, against a goal of 15%. The other goals were 80% of a short run's rate over two minutes, collections of at most 50 ms, and 90% of capacity in a surge.
In `bench/stalls`, bystanders may wait 50 ms at p99 and 250 ms at worst, `full` may take 15 s, and `flood` half as long again as when paced.
