# The figures of 0.10.0

**Every goal of this release's work on speed was missed.** A node takes 1.6 GiB in place of 4.2, and the median wait is shorter in every pair of fleets. The p99 after a loss, and the batched peak, show no change beyond the noise.

| Three nodes of two cores, medians of three | 0.10.0 | 0.9.0 | The floor | Goal |
| --- | --: | --: | --: | --: |
| p99 after the loss, ms | 28.9 | 34.3 | 6.1 | 20 |
| The same in a new machine's first run, which is one run | 28.9 | 72 and 112, on other days | | 25 |
| p99 in calm, ms | 19.5 | 20.9 | 3.8 | 10 |
| A node's peak memory, MiB | 1,632 | 4,264 | | 1,536 |
| p99 at 9,600 effects a second, ms | 57 | 80 | | |
| p99 at 12,000 | 236 | 327 | | 50 |
| The batched peak, over Valkey's in the same turn | 0.82 | 0.81 | | 1.0 |

[The collector](smaller-heap.md#what-stands-in-the-way) and [the kernel's part of a round](direct-entries.md#what-is-left) stand in the way.

## Method

The builds are e7afda18 and f3f6fb04. Each had default settings, its own compiler's profile, and its own generator and SDKs. [The manual](../docs/performance.md#method) describes the loads.
The fleet through a loss had one new virtual machine of 32 cores, and all the rest had a second. Only the compilers and installers had run there before, and nothing was warmed up.
Every run is below, in order. Every audit was clean, and no healthy attempt of a fleet was fenced. The batched load and the SDKs' have no audit.

## The fleet through a loss

One fleet ran at a time, on 16 cores, by this release's `bench/fleet.sh`. A turn was 0.10.0, 0.9.0 and the floor. The seeds were drawn beforehand: 5855, 8469 and 4397, which put the loss at 125, 145 and 98 s.

| | 0.10.0 | 0.9.0 | The floor |
| --- | --- | --- | --- |
| Median in calm, ms | 6.9, 7.0, 8.8 | 8.1, 8.2, 9.5 | 2.0, 1.8, 2.7 |
| p99 in calm | 16.1, 20.1, 19.5 | 31.4, 20.9, 17.4 | 3.8, 3.2, 5.4 |
| Median after the loss | 9.7, 10.0, 10.2 | 12.4, 10.4, 17.7 | 1.9, 2.1, 1.9 |
| **p99 after the loss** | 28.9, 28.3, 42.5 | 34.3, 26.0, 44.8 | 6.1, 6.1, 6.9 |
| p99.9 after the loss | 70, 65, 72 | 70, 69, 71 | 77, 85, 84 |
| p99 of the whole run | 36.5, 33.9, 37.9 | 44.1, 25.0, 99.5 | |
| Every partition served again, ms | 68, 168, 80 | 168, 71, 66 | |
| p99 wait for providers, ms | 274, 281, 309 | 283, 277, 330 | |
| 99% of orphans resolved, s | 8.5, 8.5, 8.5 | 8.5, 8.5, 9.4 | |
| CPU an effect, µs | 656, 663, 668 | 677, 688, 686 | |
| A node's peak memory, MiB | 1,632, 1,654, 1,606 | 3,979, 4,283, 4,264 | |
| The generator's p99 lateness, ms | 1.4, 3.1, 1.5 | 1.5, 1.4, 1.5 | |
| CPU that the host withheld, s | 0, 0, 8 | 1, 1, 55 | 0, 0, 0 |

The p99 after the loss is 4.6 to 6.2 times the floor's, and 0.9.0's was 4.3 to 6.5 times. The host was harder on 0.9.0 in the third turn, which flatters this release. In the second, 0.9.0 had the lower p99.
0.9.0 never ran first here, so it had memory that this release had touched. The one first run does not show that first runs are cured: [another](smaller-heap.md#the-result) had 66 ms, beside a second fleet.

## Higher rates

The two builds ran side by side with one seed, on 16 cores each and one disk, with no loss. They carried 9,100 to 9,200 and 11,400 to 11,500 effects a second. The host withheld 231, 10 and 24 s of CPU in the three turns.

| | 0.10.0 at 9,600 | 0.9.0 | 0.10.0 at 12,000 | 0.9.0 |
| --- | --- | --- | --- | --- |
| Median, ms | 18.1, 11.7, 16.0 | 22.0, 13.4, 17.7 | 34.7, 16.8, 20.5 | 38.4, 20.2, 23.0 |
| p99 | 128, 30, 57 | 112, 54, 80 | 335, 119, 236 | 327, 131, 337 |
| CPU an effect, µs | 504, 511, 510 | 512, 522, 519 | 442, 434, 443 | 448, 442, 448 |
| Peak memory, MiB | 1,405, 1,404, 1,406 | 1,923, 2,596, 4,238 | 1,473, 1,445, 1,456 | 2,798, 3,764, 4,239 |

Only one run kept within 50 ms, and no lower rate was tried. So the highest rate within 50 ms is not known, but it is under 12,000.

## The batched peak

Each cell is thousands of effects a second with 3,000, 8,000 and 12,000 tasks in flight. Valkey 9.1.0 had three shards, each with two replicas and a sync for every write. The host withheld nothing.

| Turn | 0.10.0 | 0.9.0 | Valkey | The two peaks over Valkey's |
| --- | --- | --- | --- | --- |
| 1 | 69.9, 76.7, 76.1 | 72.0, 79.1, 79.5 | 87.8, 97.7, 88.8 | 0.79, 0.81 |
| 2 | 64.8, 71.9, 67.9 | 71.6, 72.4, 73.6 | 77.8, 83.6, 86.6 | 0.83, 0.85 |
| 3 | 85.8, 89.0, 91.1 | 69.5, 77.6, 82.4 | 86.6, 111.7, 99.7 | 0.82, 0.74 |

This release was 2 to 3% slower in two turns, and 11% faster in the third. On another day 0.9.0 had 0.92 of Valkey's peak.

## Other loads

`bench/loads.sh` ran both builds side by side. A run is its median and p99 in ms, and then µs of CPU an effect. No median of three is worse than 0.9.0's.

| Load | 0.10.0 | 0.9.0 |
| --- | --- | --- |
| 4 KB | 9.1, 19.7, 865; 7.8, 15.6, 863; 7.1, 14.2, 858 | 10.2, 20.7, 919; 8.5, 16.3, 900; 8.0, 14.5, 897 |
| 64 KB | 7.5, 14.2, 8,799; 5.8, 15.4, 7,071; 6.3, 12.6, 7,729 | 7.6, 14.5, 8,367; 6.3, 16.4, 7,599; 6.5, 13.2, 7,751 |
| Long steps | 6.8, 10.3, 405; 6.0, 8.9, 531; 5.7, 8.6, 479 | 7.6, 11.2, 415; 6.4, 9.4, 512; 6.3, 9.3, 530 |
| Rising | 18.2, 39.8, 227; 13.0, 29.6, 223; 12.7, 26.3, 221 | 18.4, 36.4, 228; 13.4, 31.5, 224; 13.8, 31.0, 222 |
| 300 partitions | 8.6, 26.0, 530; 7.6, 19.0, 526; 7.2, 18.9, 514 | 11.0, 26.2, 573; 9.2, 22.6, 556; 9.5, 26.2, 562 |
| 32 callers | 6.4, 9.7, 556; 5.8, 8.7, 513; 5.9, 8.9, 510 | 6.7, 10.0, 594; 6.4, 9.6, 580; 6.4, 9.6, 567 |

## The SDKs and the gateway

The builds took turns, each with its own nodes. The SDKs' runs and the gateway's shared the disk, on separate cores. A run lasted 3 s. Bold runs have a worse median than 0.9.0's.

| Steps a second, 64 callers | 0.10.0 | 0.9.0 |
| --- | --- | --- |
| Go | 12,429, 15,311, 14,979 | 12,594, 13,621, 14,047 |
| JSON | 5,477, 6,086, 6,263 | 5,270, 6,043, 5,356 |
| Python, threads | **1,734, 1,715, 1,655** | 1,370, 1,891, 1,794 |
| Python, asyncio | 2,031, 2,238, 2,223 | 1,719, 2,025, 2,227 |
| TypeScript | 5,290, 6,648, 6,659 | 5,481, 5,898, 6,734 |

0.9.0 also passes TypeScript's goal of 5,000 here, so that is no gain of this release.

| Requests | Figure | 0.10.0 | 0.9.0 |
| --- | --- | --- | --- |
| 200 bytes, 1,000 a second | The gateway's median, ms | 2.96, 2.35, 2.26 | 2.90, 2.65, 2.34 |
| | Its p99 | 4.9, 3.6, 3.9 | 4.9, 4.1, 3.5 |
| | Its CPU an effect, µs | 710, 636, 613 | 700, 676, 610 |
| | The Go SDK's median | 2.55, 2.15, 1.93 | 2.40, 2.30, 2.03 |
| | Its p99 | 4.8, 3.5, 3.4 | 4.0, 4.3, 3.9 |
| 200 bytes, 3,000 a second | The gateway's median | 4.58, 3.61, 3.21 | 4.89, 4.35, 3.52 |
| | Its p99 | 91, 11, 195 | 109, 140, 149 |
| | Its CPU | **420, 413, 373** | 394, 380, 370 |
| | The Go SDK's median | 3.44, 2.59, 2.62 | 3.78, 3.04, 2.85 |
| | Its p99 | 7.1, 32.7, 7.4 | 9.0, 7.1, 8.2 |
| 256 KB, 50 a second | The gateway's median | 6.37, 5.20, 5.91 | 6.12, 6.10, 5.98 |
| | Its p99 | **14.5, 7.5, 12.6** | 9.6, 11.0, 9.5 |
| | Its CPU | **3,533, 2,733, 3,000** | 2,866, 3,133, 2,933 |
| | The Go SDK's median | 5.09, 4.54, 4.48 | 5.42, 4.88, 4.99 |
| | Its p99 | 35.9, 15.9, 11.7 | 26.5, 11.6, 24.1 |

All those ranges overlap. Only the gateway's CPU at 3,000 a second was worse in every turn, by 1 to 9%, and that is not traced.
One trial of the scripts on a loaded machine had this release's Python and TypeScript 11 to 21% slower. That did not repeat here.

## An outage and a sick node

These are single runs of `test/failures` with its defaults, at 23b72c0c. The two releases ran side by side on six cores each, on a machine that ran other fault tests too. Every run passed.

| New work's p99 before the fault and in it, ms | 0.10.0 | 0.9.0 |
| --- | --- | --- |
| A provider's outage: a bystander's worst 30 s | 14, 28 | 19, 44 |
| A node loses 10% of its packets | 18, 25 | 21, 50 |
| It has 30% of a core | 14, **28** | 17, 24 |
| Its disk stalls for 0.5 s in every 2 | 13, 20 | 18, 23 |
| Its disk hangs | 13, **35** | 18, 29 |
| It falls silent | 11, 11 | 15, 11 |

The two bold figures are worse. One run cannot say whether that is chance. Both outages drained 7 s after the last new trip.

## Not measured

- The SDKs with one caller, with large payloads or with `ledger.run`.
- A loss before 98 s, a second first run, and the higher rates on a disk of their own.
- Several sites, a standby, large stores and mass reconnection. [Their last figures](figures-of-0.9.md) are of earlier releases.
