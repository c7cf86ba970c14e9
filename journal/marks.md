# Shorter marks

## The problem

On a quiet 32-core machine the fleet's p99 after a rack's loss was 62 and 58 ms, for a goal of 30. In the same turn 0.6.0 had 78, and the floor 24.
A survivor marked for about 200 ms every 12 s, and those seconds had a p99 of 40 to 80 ms. Marks of under 100 ms hardly showed. So the aim was to halve the mark.
**It fell by a quarter, and the goal is missed.**

*Local* runs used ten cores of a shared machine, and tmpfs. Their p99s differ by half with no change, so I judged each change by its objects, in sampled profiles of the heap.

## Why a mark hurts

One trace had a mark of 327 ms, on two processors. The shard ran for 226 ms of it, the clients' reader for 195, and the collector for 185. The log's lane waited for a processor for 200.

Go gives a worker a quarter of each processor, and lets it run until it has had 30% of the time since the mark began. So its turns grow with the mark, from 1 ms to 15. Both workers mostly took
theirs together, which stopped the node. The node then had a twentieth of its time to catch up in. A shorter mark thus catches fewer writes, and delays each less.

## What was built

A survivor had about 480,000 live objects, and now has 340,000. One of over 512 bytes costs the mark about 1 µs, and a smaller one a third of that.

| Change | Commit | What it removes |
| --- | --- | --- |
| Leases lie in pages, and the wheel holds numbers | d2a9026d | 31,000 objects |
| An upgraded stream has no context, and drops its closed `net.Conn` | 032b01a3 | 12 of a connection's 40 objects, or about 40,000 |
| A message's other fields are decoded into reused memory. Reads and polls take no pooled call. | 032b01a3 | 2 to 3% of the garbage |
| Listed claims are reused, and a forwarded call is decoded without a scratch | 231e2ed6 | About 3% of the garbage |
| A task that has rested keeps up to 8 KiB of history in one block | 267365bf | About 12,000 large objects. The copies add perhaps 3% of garbage. ([Undone later](smaller-heap.md).) |
| Spare folded states are bounded by those that are awake | 267365bf | 3,300 objects of 2 KB, full of pointers |

**The collection before the rush lost a third of the heap's huge pages.** It runs early, and the runtime gives back whatever was not in use at its last collection. That memory came back as small pages:
724 MiB were huge, of 1,090. The node now first fills the room with fillers that it does not clear, and 1,092 MiB stayed huge (e6186a95, a218adc9). I saw no gain in the waits that local runs could show.
Fillers of 64 KiB left the gaps between live objects empty, and the runtime released those. The first version also let the count of allocated bytes go back, since the runtime counts the last filler late.

## The result

`bench/fleet.sh` ran each build three times in turn, on a quiet 32-core machine and its disk. The floor was not run in this turn. Neither build had the compiler's profile.

| | 29a84d9e | With these changes | Goal |
| --- | --- | --- | --- |
| p99 after the loss, ms | 79, 67, 50 | 84, 45, 45 | 30 |
| p99.9 after it | 118, 103, 84 | 135, 88, 85 | 120 |
| Calm p99 | 23, 21, 21 | 27, 22, 29 | 15 |
| A mark at full load, median of 12, and its CPU | 230; 125 | 168; 98 | |
| 99% of orphans resolved, s | 10.5, 9.3, 8.8 | 9.7, 8.2, 9.3 | 10 |
| p99 wait for providers, ms | 266, 281, 406 | 508, 377, 389 | 250 |
| A node's memory, MiB | 1,368, 1,372, 1,374 | 1,359, 1,339, 1,322 | 1,536 |

Every audit was clean, and nobody healthy was fenced. The ranges of the p99 overlap. The new marks also came 3 s earlier, with 5% less live.
No new run had a collection before the rush, so the filling is not in these figures. **The calm p99 was worse in all three pairs,** and I did not find why.

No change touched chores. The wait for providers was 230 and 420 ms before this work, and 311 for 0.6.0. It trades against the orphans' time, for which a lease, a check and a cancellation can take 10 s.

## The second of the retries

A survivor goes from 1.3 cores to 1.85 for about a second. Handshakes take 0.22 of a core, and up to 0.7 in the first tenth. Keep-alives for the parked retries take 0.15,
reading them 0.12, and queueing them 0.11. Half of that last part woke each orphan's task, only to learn that its Begin was a retry.
A resting task now says so by a hash (8cd367b0), which took that part from about 0.06 to 0.03. The second's p99 did not move beyond its spread, of 53 to 134 ms.

## What failed

| Tried | Result | Commit |
| --- | --- | --- |
| During a mark the shard yields to the lane, and the reader every 32 connections | In eight forced collections each, that second's median p99 was 37 ms against 44, within ranges of 24 to 80. Three processors gave 63. | 38fee0f0 |
| Huge pages under the runtime's own tables | A mark took 126 ms of CPU before and 128 after, in one run. | c817dea1 |

These were worked out and not built:

- **A leader's resting histories in packed pages,** with only the current step copied out at a wake. That would take about 18% off the mark. But the copies would add 15% of garbage and 3% of CPU, which is what a mark is short of.
- **Our own TLS records** would save about 7% of the mark and 3% of the CPU. That is too little for code on which security rests.
- **A collector on a thread of low priority.** Go does not say which thread marks, and a thread cannot regain its priority without a privilege.

## Higher rates

These are single runs on the quiet machine, before the changes above. The generator was at most 3 ms late at its p99, and both audits were clean.

| Asked | Done a second | Live attempts | p50, p99 | Goal for the p99 | Cores, of 6 |
| --- | --: | --: | --- | --- | --: |
| 15,000 from 2,000 workers | 14,300 | 98,000 | 35 ms, 172 ms | 50 ms | 5.1 |
| 30,000 from 8 workers | 21,200 | 173,000 | 1.2 s, 33 s | 100 ms | 5.7 |

In the first, seconds without a collection had a p99 of 40 to 60 ms. In the second the nodes ran out of CPU. A local profile at 19,000 a second was flat: judging took 16%, clients' sockets 18,
the store 10, and Go's scheduler 8.

## The release against 0.6.0

`bench/fleet.sh` ran 67eef9a and c9bf0bb8 in turn, with the floor after each run of the new code. This build has the compiler's profile.

| | 0.6.0 | c9bf0bb8 | Floor |
| --- | --- | --- | --- |
| CPU that the host withheld, s | 0.4, 187, 0.3 | 154, 1.7, 3.1, with the floor's | |
| Calm p99, ms | 31.5, 72.7, 23.3 | 20.5, 21.1, 43.5 | 21.4, 2.7, 4.9 |
| Median after the loss | 25, 44, 21 | 17, 16, 45 | 11.3, 1.7, 2.3 |
| p99 after it | 93, 173, 83 | 40, 36, 149 | 48, 4, 9 |
| p99.9 after it | 160, 307, 143 | 74, 68, 215 | 148, 64, 95 |
| µs an effect | 611, 601, 596 | 583, 592, 654 | |

The third new run was worse than two of 0.6.0's, and the host withheld little then. It is not traced. Its effects cost a tenth more CPU, and its floor was slower too.
A slower processor would fit, since the survivors have little room. The gain also includes [connecting before taking work](two-cores.md#new-workers-handshakes), which was worth 6 ms in one pair of runs.

## What is left to the floor

These are an effect's waits after the loss, in ms, from the three new runs.

| Seconds | p99 | Floor | What limits it |
| --- | --- | --: | --- |
| Those with nothing else in them | 26 to 35 | 3 | Three or four writes of 4.7 ms. See [two cores](two-cores.md). This alone uses up the goal. |
| Four with a collection | 34 to 60, and once 113 | 3 | 100 ms of marking, with no main owner: TLS, tasks, the steps of shared tasks, and polls. Garbage is still about 60 MB a second, two fifths of it Raft's and its transport's. |
| That of the retries | 72 to 134 | 157 | Both cores are nearly full. The floor counts new workers' first dials, and this does not. |
| That of the loss | 101 to 109 | 48 | Suspicion and the election take about 90 ms. |
