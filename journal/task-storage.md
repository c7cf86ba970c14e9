# How a task is stored

## The problem

Every replica applies every command, some 200,000 a second, on part of one core. An earlier trial had shown
that one Pebble read for each operation cuts throughput about sevenfold. And tasks come in two very different
sizes. Most have five effects and live for seconds. A few are shared accounts that never end, and reach 400,000
effects. The aims were about 1 µs a command, at most 250 bytes on disk for an effect beyond its payloads, a big
task at most twice as slow as a new one, and memory that follows live work.

## The design

The rules only read state and record *facts*. One fold applies a fact, whether it is new or read back, so a
reloaded task cannot drift from one that stayed in memory. The stored form is the facts themselves, in chunks: one
key for each save of a small task, and each payload once. That is also the history that operators will want.

Past 4,096 facts a task gets a *summary* and an *archive*. A fact that moves a claim carries the claim's whole
status, so the archive holds no claim records, only offsets: by token, by slot and by place in the effect list.
Everything that is neither live nor recently changed then leaves memory.

Three questions on the usual path expect the answer "no": has this step run, is this slot held, is this claim a
repeat. A Bloom filter answers them. It is never stored. Each summary adds one key with 4 bytes for each new entry,
and a filter of the right size is built from those when first needed. A filter cannot tell the free nights of a
calendar from the taken ones, so there is also a *horizon*, the latest end of any archived span.

## Measurements

`go test -run '^$' -bench Effect -benchtime 100000x -cpu 2 -count 3 ./internal/server/ledger`, on four cores of a shared
Xeon VM that had other jobs. An effect is Begin, Decide, Claim, Commit and Finish in a step of its own, with four
payloads of 256 bytes, and three in ten are stays. Times include filling the store's batch and reading from Pebble,
but not writing the batch. They are µs for one command, over three runs. A follower builds no answers.

| task | follower | leader | store reads for an effect |
| --- | --- | --- | --- |
| new, five effects | 0.65-0.81 | 1.30-1.38 | 0 |
| 100,000 effects and growing | 1.15-1.18 | 1.33-1.39 | 0.009 |
| 200 claims open, and growing | 1.13-1.19 | 1.31-1.45 | 0.009 |
| 100,000 effects, stays in shuffled order | 1.52-1.65 | 1.63-1.74 | 0.31 |
| 100,000 effects, with the horizon taken out | 1.52-1.77 | | 0.31 |
| 100,000 effects, with the filter taken out | 3.70-4.03 | | 2.7 |

The machine is noisy. An earlier single run gave 1.06, 1.14, 1.23 and 1.49 for the first four follower rows, and
1.21, 1.84, 2.07 and 2.42 for the leader. So a big task costs 1.0 to 1.8 times a new one, and up to 2.5 times if its
calendar fills in no order, which misses the aim. Those reads came from Pebble's cache, and cold ones cost more. An
effect makes 12 allocations on a follower and 34 on a leader. In a profile, between a sixth and a fifth of the time went to
growing Pebble's batch.

The simpler design has the history alone, with saved payloads dropped from memory. It is one setting away, and
`-bench BigTask` runs both, at 400,000 effects:

| | memory | open | open and one effect | list 1,000 effects |
| --- | --- | --- | --- | --- |
| history only | 284 MB | 1.8 s | 1.7 s | 1.9-3.6 ms |
| summary and archive | 1.4 MB | 0.025 ms | 5.9 ms | 3.6 ms |

A stall of 1.8 s on the node's only loop would set off elections, so the archive is worth its 500 lines. The 5.9 ms
is the filter being built, which recurs each time the task doubles.

Bytes on disk for an effect beyond its payloads, with no compression (`-bench Disk`): 123 in small tasks, 203 in one
big task, and 245 if each intent also has a subject. That last was 258 at first. An index entry held the length of
its span, which for a slot with no span is a ten-byte varint.

Chunks of 4, 16 and 256 KiB made a page of 1,000 effects take 5.2, 3.6 and 2.8 ms, and differed by 10 bytes an effect
on disk. I kept 16, since one old claim costs a whole chunk to read.

## Considered and not built

- A record for each claim and step. Counting bytes on paper came to about 330 an effect in a big task, mostly
  names stored twice.
- The claim's number inside its token, which would need no token index. It leaves too few bits of hash.
- An interval tree on disk. Sorting spans into 16 classes by length gives the same queries from an ordered index, and
  the same search then runs in memory and in the store.

## What went wrong

- The property test found that a finding marked both "past the bound" and "last recheck" voided a claim, and that its
  repeat then ended the watch. The scheduler never sets both marks, but the ledger now ignores such a finding anyway.
- I believed that the tests archived a task at every save. They did not, because a summary waits until the history has
  grown by the size of the last one. I planted 16 bugs to find out, and two survived: one that left a step's
  archived record stale, and one that leaked evicted claims. The wait is now a setting that tests turn off, and a test
  measures the real heap. Both are caught.

## Still open

- An unfinished step keeps 24 bytes for each of its claims. A retry of a step with many thousands of them loads up to
  10,000 from the store in one call.
- A single span far in the future spoils the horizon of its class for good. Each stay then costs a read, as in the shuffled row.

[heap.md](heap.md) has the shelf, which does for a small task's finished steps what the archive does for a big one's. It made
a new task cheaper and left a big one as it was, so the ratios above have risen; [earlier-figures.md](earlier-figures.md) has the first release's.
