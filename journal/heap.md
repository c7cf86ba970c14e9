# The heap, and misses of the cache

## The problem

Five times Wayfarer's peak is 30,000 effects/s with 200,000 live attempts. Three nodes that carried that rate with few live
attempts collapsed under it, to 10,000/s. A command that takes 0.7 µs in a benchmark took 4.5 µs at scale 3, and the collector
took a fifth of the CPU. A task that has waited seconds for its agent is in no cache, and in these virtual machines a miss is dear.

The collector's log also showed a plain bug. The soft memory limit counts the gaps in the heap, so after a busy spell the goal
equalled the live heap, and the node collected without pause. It is now steered by its percentage, which has no such state.

## What was built

Each row includes those above it. They are single runs on machine B; the last column is of `throughput.json` at 60,000/s.

| | Done at scale 5 | p50 ms | p99 ms | CPU µs an effect at 60,000/s |
| --- | --: | --: | --: | --: |
| Before | 10,000 | | over 30,000 | 84, at 48,000 |
| The shelf, one allocation for a request or an answer, a wheel for leases (161a7ba) | 27,000 | 76 | 17,154 | 71 |
| Warming; checkpoints copied off the loop; a kept iterator (a318ad0) | 27,600 | 28 | 2,228 | 68 to 70 |
| Room for the current step in the task; shedding later (b851bd9, 7d7db73) | 27,700 | 33 | 210 | 67 to 70 |
| [Scheduling](scheduling.md) | 29,400 | 24 | 155 | |

The first three runs ended while trips were still building up, which is why they are short of 30,000. They flatter, too:
two later runs of 100 s held a p99 of 35 to 110 ms for the first minute, and then shed work. That is about when
compactions reach their steady cost, with some ten small chunks for each task. So the goal of 50 ms was missed, and
the nodes had no room to spare at this load, until they got [more huge pages](#huge-pages-for-all-of-it).

**The shelf.** A live task was about 28 objects, most of them finished steps and claims that nothing would ask for again. They are now
eight bytes each, a hash and an offset, and are rebuilt from the history if a retry does ask. The archive already worked with copies
like that, so no rule changed.

**Warming.** Misses that do not depend on each other overlap. So before applying 32 commands, a partition looks up all their
tasks, then touches all of those, then the ends of their histories. Applying fell from 2.7 s in 8 to 2.3 s in 10, and the touching
costs 0.7.

**Followers** decode an entry into memory that they reuse. That was a tenth of all allocation.

**Old tasks** are loaded by one lookup for each chunk, each at the end of the last, instead of by a scan. That gives up a check:
the scan would have noticed a chunk missing from the middle of a history. A task's chunks are written in order, in atomic batches,
under the store's checksums, so only a bug could leave such a gap. I did not measure this change alone.

## Wrong guesses

- I expected the count of objects to set the time of a mark, and folded a task's current step, claim and names into one. The mark
  stayed at 0.7 s. This collector marks small objects cheaply, a span at a time; what costs is each object *above* 512 bytes, for
  which it looks the span up. Those are the task and its blocks of history. I kept the change, which saves allocations, and made
  the second block larger.
- Sorting a checkpoint's keys (a318ad0) halved Pebble's time to insert them, and cost as much itself. f609e2a removes it.
- I thought that reusing Pebble's iterator would remove most of the cost of asking whether a task is new. It removed about a third.
  The rest is one Bloom filter for each table of the top level.

## Spacing collections

At 60,000/s a node collected every 0.85 s for 45 ms, so a twentieth of all requests met one. It now allows as much garbage as spaces
them 5 s apart, up to a heap of 640 MiB. In two pairs of runs the mean five-second p99 went from 47 to 39 ms, for 300 MiB more.

## Huge pages for all of it

A node asked for huge pages for the first GiB of its heap, which covers Wayfarer's peak. At five times the peak the heap is 2.7 GiB,
so most tasks lay beyond it. I had been looking at chunks and compactions, and found this only in the kernel's count of the process's huge pages. On machine A, runs of
100 to 130 s without the burst had a p99 of 126 and 233 ms before, and 51 and 61 ms with 4 GiB advised (835c1a3).

Three alternating pairs on a starved host decided nothing about the tail, because both builds were overloaded: the old did 160, 790
and 6,600 effects/s, and the new 260, 12,400 and 15,300. All three old runs and the first new one failed their audits: they ended with 376,000 to 595,000
steps unfinished, and 9,500 to 21,100 effects not yet committed or cancelled. None had a duplicate or a lost write. They led to [other fixes](failover.md#a-sudden-shortage-of-cpu).

What remains of the tail is a mark of 0.7 s every 5 s, and compactions. Three or four threads on the two cores were tried while the host was busy, and showed nothing.

## Considered and not built

- **Followers that store the leader's facts.** It would save about a fifth of the CPU. But the leader would have to apply before it
  logs, and hide the result from reads, checkpoints and chores until the commit. And a new leader would have to fold every live task first,
  which is time added to the figure that matters most.
- **History outside the Go heap.** It would halve the mark. Answers point into the history, and a slow client's could outlive the task.
- **A filter of all task names in memory.** It would save the 4% that goes to asking whether a task is new, but only until the
  store outgrew it, which at Wayfarer's peak is half a day.

## When work that has begun outgrows the limit

Shedding new tasks at 65% of the heap was meant to leave room for the rest. The independent check showed that it does not: 65,000 attempts
that each went on to a second effect took all three nodes to 580 MiB, under a limit of 512. A live task keeps its committed claims' payloads.

A smaller default would only have moved the point, and would have shed the peak in 768 MiB. Refusing every claim cannot work, since a step
frees its memory only by finishing. So at 78% tasks take turns, a sixteenth in each 10 s. The same run then peaked at 449 MiB, with a clean audit
and nobody fenced. The price is the wait: its slowest claim took 100 s. That is one run, on a busy machine. Keeping payloads out of the heap would be the real cure.
