# The speed of a log of facts

## The problem

With a log of facts a leader judges before the sync, and followers only fold. CPU stayed the same, but waits grew.
All timings here are from a quiet 32-core virtual machine, with the builds taking turns. Cells are p50/p99 in ms, one for each run.

| `throughput.json`, 20 s | 001f5b8 | Facts |
| --- | --- | --- |
| 54,000/s, at 7c3ccf3 | 38/73, 29/52, 35/66 | 53/87, 67/175, 54/91 |
| 42,000/s, at 7c3ccf3, p99 only | 101, 47, 37 | 59, 55, 65 |
| 42,000/s, at c495c37, p99 only | 55, 41, 44 | 51, 50, 107 |

Pooling judgements, and a limit of two entries a group in a pass, came between those two commits and did not cure it.

## The cause

Profiles of one node, 11 s each on a busy machine, showed a loop with the same load: 7.5 s before and 7.3 s after. But the work had
moved. The first release ran the rules last in a pass, a slice of 48 KiB at a time, once the pass's sync and packets had left.
Now 2.9 s of judging came first, up to two entries for every group that the node leads, with no poll of the network between. The
node's own entries waited behind that, and so did the appends and acknowledgements that it owed as a follower.

Suspects were taken away one at a time, by switches in a throwaway build, in runs of 15 s at 54,000/s:

| | Runs |
| --- | --- |
| 001f5b8 | 120/10,854, 30/63, 51/231 |
| Facts, as it was | 47/96, 42/74, 51/90 |
| No scrub | 55/100, 52/118, 44/78 |
| The first release's generator and Go SDK | 46/86, 56/98, 45/76 |
| One slice of judging a pass for the whole node, after packets and answers have left | 37/66, 38/69, 48/85 |
| The same, and the log's write starts before the slice too (chosen) | 34/66, 32/67, 36/71 |

The first run of 001f5b8 was the machine's first, and took 109 µs an effect against 81 to 84. The others took 76 to 80.
The scrub and the SDK were wrong guesses. The log's outlines were not taken away: the log's writes cost 1.6 s and 1.7 s in the profiles.

A round of fewer than 96 writes is still judged first, so that a quiet node keeps sharing one sync and one packet. That was kept
from before, and not measured apart.

## The result

Fresh seeds, with the commands in [earlier-figures.md](earlier-figures.md). Every audit was clean, and no run was dropped. The machine's
cores waited for the host for 1.3 to 4.8 s in all in each round of 190 s, most in the first.

| | 001f5b8 | Judging in slices |
| --- | --- | --- |
| 42,000/s | 46/220, 25/48, 24/46 | 34/67, 24/56, 24/46 |
| 48,000/s | 40/84, 32/54, 24/50 | 32/62, 24/52, 32/62 |
| 54,000/s | 43/95, 27/49, 37/82 | 39/82, 37/66, 38/65 |
| CPU at 54,000/s, µs an effect | 83, 79, 82 | 79, 78, 79 |
| The 30 s after a kill | 10.2/28.9, 10.1/23.9, 10.6/24.8 | 12.5/32.4, 9.7/29.8, 9.4/22.8 |
| Serving again, ms | 45, 42, 40 | 48, 47, 40 |
| 99% and all resolved, s | 9.6/20.2, 9.1/21.1, 9.7/16.0 | 9.4/21.0, 9.4/20.9, 9.3/21.0 |
| The 30 s after a silence | 9.9/32.3, 10.7/68.6, 10.9/36.6 | 12.5/45.1, 9.1/41.0, 10.1/36.6 |
| Serving again, ms | 425, 443, 433 | 434, 441, 436 |
| 99% and all resolved, s | 9.5/16.4, 9.2/16.4, 9.4/21.5 | 9.3/14.4, 9.2/21.5, 9.2/21.4 |

The ranges overlap in every row, so three runs cannot tell the builds apart. Still, two medians lie just above the first
release's range: the p99 after a kill, and the time to serve again after it. And 001f5b8 kept its p99 within 50 ms in four of
nine runs, against one.

## Left

Looking a new task up in the store cost 0.66 s of the profile, against 0.35 s, although only leaders now do it. Keys that begin
with a hash may be why. That is a quarter of judging, and the next thing to try.

## With whole trips

d62dc36 and 001f5b8 in turn, three runs of 15 s each. Cells are p50/p99 in ms.

| | 001f5b8 | d62dc36 |
| --- | --- | --- |
| 42,000/s | 40/219, 22/44, 19/40 | 35/65, 25/50, 27/52 |
| 54,000/s | 44/181, 43/145, 37/71 | 54/102, 43/89, 39/70 |
| CPU at 54,000/s, µs an effect | 86, 82, 80 | 81, 79, 78 |

The p99 during a first backup of 1.9 GB was 20, 43 and 20 ms, against 16, 21 and 19 without.
