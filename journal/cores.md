# Using eight cores

## The problem

The goal: three nodes of 8 cores carry 3 times the rate of three nodes of 2 within a p99 of 50 ms, and 2 cores carry no less
than before the [shards](shards.md) (22f4672). At first 2 cores had a p99 of 54 to 67 ms at 42,000/s, against 45 to 47 before.
Eight cores did 73,600/s with a p99 of 359 ms, while the four shards were half idle.

All runs are of `throughput.json`, 10 to 30 s long, in two places. Cells are p50/p99 in ms.

- **One machine** of 32 virtual cores and one disk. Beside three nodes of 8 the generator is short of cores from about 85,000/s, so
  the higher rates use nodes of 7, which have three shards.
- **Six machines** of 8 virtual cores: three nodes, with TLS, and three generators. A round trip takes 2 ms. The network is a tunnel
  that takes up to 1.8 cores from a node of 8, and none from a node pinned to 2. One node's machine was clearly the slowest.

Both were noisy, and in both the first touch of any page is dear. Most comparisons are single runs. The options were switches
in a throwaway build that also timed each stage of a write, and have no commit.

## Rounds waited for a log that was never idle

On 8 cores at 90,000/s a sync took 0.7 ms, and a write waited 2.8 ms at its leader. A third of them waited 6 ms more to be
admitted. A full round waited for an idle log, but whichever shard first saw the log idle started the next write. So a round
mostly took its whole 3 ms, and admission, which allows 256 unjudged writes, turned that into a limit on the rate.

| One machine, with the two changes further down | 2 cores, 42,000/s | 7 cores, 90,000/s |
| --- | --- | --- |
| 22f4672 | 26/47, 17/42 | |
| A full round waits for the log | 31/57, 23/48 | 165/1,308, and 75,800 done |
| The same, with 1,024 unjudged writes | 34/64, 27/58 | |
| It does not wait (on 2 cores, with 1,024) | 27/55, 21/46 | 18/40 |
| And a shard's round is full at 32 writes, not 96 (with 1,024) | | 14/36 |

The 165/1,308 was that machine's first run with so much memory, which overstates the gain. On six machines at 72,000/s, rounds of 24
had 31/73 and rounds of 96 had 32/176. So a full round no longer waits, and its 96 writes are now divided among the shards.
[throughput.md](throughput.md) had found the opposite for the wait, before there were rounds.

## Memory in proportion to cores

The store's cache, the idle tasks and the room for garbage were sized for 2 cores. They now grow fourfold up to 8, within `--memory`.
I changed the three together, and do not know which matters.

| | As for 2 cores | Four times that |
| --- | --- | --- |
| One machine, 8 cores, 90,000/s offered (the left run was also traced) | 60,600 done, 215 µs an effect | 74,100, 146 µs |
| One machine on a starved host, 7 cores, 100,000/s offered | 86,500 done, 160 µs | 92,200, 149 µs |
| Six machines, 72,000/s, from the 10th second to the 30th | 40/103 | 35/80 |
| Six machines, 60,000/s, from the 3rd second to the 12th (right: flushes unpaced too) | 26/57 | 32/148 |
| Resident memory | 0.9 GiB | 3.3 GiB |

The fourth row is a price: while the heap first grows, its new pages are slow. A lower `--memory` gives the small sizes back.

## Smaller changes

**Flushes rest only on small machines.** In a trace of 2 s on 8 cores, checkpoints were stalled behind a flush for 1.4 s. Without the
rests, and with four memtables allowed, one machine did 86,600/s for 74,100. On six machines the rests made no difference (40/103
without, 35/99 with), so the gain is not proven. They are off from 6 cores, where their reason is gone. The limit of two memtables stays.

**An iterator for each reader.** The store kept one spare, so a lookup that overlapped another opened every table of the top
level again. I found that by reading, and did not measure it alone.

## Tried and dropped

| | Result |
| --- | --- |
| Data in memory, 8 cores, 90,000/s | 81/216 on one machine, 87/1,100 on six. The disk was my first guess, and was not the main cause. |
| The log's goroutine starts the next write itself | 2 cores: 35/68 against 36/64 on one machine, 27/84 against 24/74 on six. |
| Asking on the loop whether a task is new | 41/74 against 45/84, then 40/74 against 36/64. So I built no filter of names. |
| Rounds of 48 on 2 cores | 43/79 against 36/64 on one machine, 22/69 against 24/74 on six. |
| No rounds, 8 cores | 83,000 done of 90,000, with three times as many entries. |
| Six shards, or no breather, on 8 cores | Nothing above the noise. The breather stays for 2 cores. |

## The result

Six machines, the builds in turn, from the 10th second to the 20th. Each cell is one run, and shows the worst of its three generators.
Every audit was clean.

| Offered | 22f4672, 2 cores | b0cd9ef, 2 cores | b0cd9ef, 8 cores |
| --: | --- | --- | --- |
| 18,000 | 19/32 | 21/34 | |
| 24,000 | 27/52, 25/80 | 27/54, 22/40 | |
| 30,000 | 28/60 | 31/69 | |
| 48,000 | | | 21/41 |
| 60,000 | | | 23/78, 21/73 |
| 72,000 | | | 28/70 |

**The goal of 3 times is missed.** Within 50 ms, 2 cores carry about 24,000/s and 8 cores from 48,000 to under 60,000: 2 to 2.5 times.
On one machine, the best run of 7 cores held 90,000/s where 2 cores hold about 42,000, which is 2.1 times.

**On 2 cores the builds cannot be told apart at 24,000/s.** But the new one lost the single pair at 30,000, and used up to a fifth
more CPU at 18,000. On one machine the final code was not run against 22f4672, only the switches above.

At 60,000/s a node of 8 used 3.1 to 3.7 cores and left about 3 idle. Its p50 was that of 2 cores at a third of the rate, and what broke 50 ms was
single seconds with a p99 of 70 to 110. I did not find their cause. Flushes, which write into new pages of the system's cache, are the first suspect.
The nodes of 8 reach their limit near 90,000/s there, with the tunnel taking what is left. No design that avoids work was built:
payloads are still written to the log and again to the store, and a new task still costs a lookup.

Rack loss, shortened to 62 s with the fault at the 30th, on one machine of 8 cores for each pair of runs:

| | 22f4672 | b0cd9ef |
| --- | --- | --- |
| Kill: p99 of the next 30 s | 78, 32, 100 | 35, 62, 125 |
| Serving again, ms | 39, 42, 58 | 43, 31, 40 |
| Silence: p99 of the next 30 s | 62, 185, 44 | 186, 45, 156 |
| Serving again, ms | 440, 437, 448 | 464, 443, 427 |
| 99% of orphans resolved, s | 8.0 to 8.5 | 8.0 to 8.7 |

The tails are too noisy to compare. One silent run of 22f4672 failed its audit, with one unfinished step and one stray effect. I had cut
the time to drain from 90 s to 25, which may be why, and did not look further.
