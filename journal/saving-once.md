# A task is saved once

## The problem

A checkpoint wrote every task that had changed, every second or two, or after 768 KiB of log. A fleet's trip lives about half a minute and changes every few seconds, so each
replica wrote it as about a dozen records, and put and deleted its key among the live tasks. An earlier prototype had measured the store as the largest single cost of an effect:

| Added to a bare ledger of 5-6 µs an effect | µs |
| --- | --- |
| The second release's records | 30-34 |
| One record, when a task goes cold | 20-29 |
| Append-only segments, with pointers in Pebble | 15-18 |

In its whole stack, saving once took an effect from 80-83 µs to 60-63. That prototype had no recovery. Segments need a new format, erasure and repair, and were not built.

## Options

| | Why not |
| --- | --- |
| Whole checkpoints every 10 s, and nothing between | Finished tasks would stay in memory for 10 s, and each checkpoint would be one long stall. |
| A whole one every 10 s, and only idle tasks between | All live tasks are written at once, and a short task that meets the whole one is written twice. |
| An index of the log in each task's record | A new format, and a history's offset says the same already. |
| **The mark lags, as far as the oldest unsaved change** | Chosen. |

None of the first three was built. Mending already had a store whose tasks may be ahead of its mark, and a fold that passes over what a task shows. Snapshots carry that state, and
backups take the mark as a lower bound. So a partial checkpoint only enters it on purpose, and the format is unchanged. It is used from level 2, since entries of format 1 cannot be folded twice.

The cache counts checkpoints, not indexes. A leader does not know an entry's index when it judges, and a checkpoint's point, term and members are known anyway.

Only tasks of up to 16 KiB are left out. They hold their whole history in memory in any case. A task that needs upkeep is saved at once, or a new leader's sweep would not find it.
A task must have been idle for half a second, or each checkpoint would catch the quarter of tasks that are between two steps.

## What waits for the mark

A peer that mends, a peer that has lost an entry, a backup's scan, a change of members and a log that must shrink all call `SaveThrough`, which makes the next checkpoint whole.
The last was missed at first. The tests of erasure passed without it, but 10 s more would not fit the shortest `--erase-within` that the manual allows.

A rewind now folds up to 10 s of log. So a replica that rewinds no longer asks for its leadership back meanwhile.

## The hard case

A store that is ahead of its mark is not a state of the log. That is harmless while the log comes back. But an operator may give up committed entries, and the store then shows some of them.

- A follower must see that a leader contradicts what its store shows. So the mark now has the term of that last entry too.
- A leader would log changes at offsets that its followers never reach. My first idea was to move the mark forward at the operator's `vouch`. That is wrong: a needless vouch for a follower that is
  only catching up would give it the newest log, and it would then overwrite committed entries. The proof that entries are gone comes later, when a leader applies an entry of its own term
  at an index that its store shows already. Only then does it save everything under a mark beyond its log, which sends each follower a snapshot.

The simulator's model has no state for such a store, so tests in package `partition` cover both sides.

## Gain

Batched effects on three nodes of 2 cores, with each part switched off in turn. About 20 other cores of the machine were busy. In the first series its speed drifted so much that only
the last row stands clear of the noise. Both had a bound of 32 MiB, so saving once now gains less at this load; see below.

| µs an effect | First series | Second series | Thousands a second, second series |
| --- | --- | --- | --- |
| All three parts | 119, 109 | 85, 88 | 49, 45 |
| But followers fold | 121, 115 | 110, 101 | 38, 37 |
| But every checkpoint is whole | 128, 100 | 105, 113 | 40, 33 |
| But no filter of names | 107, 102 | 96, 99 | 43, 41 |
| None of the three | 162, 141 | 131, 126 | 30, 33 |

In a later profile of that load, following took 9% of a node's CPU, half of it the first look at each entry. Writing checkpoints to Pebble took 4%, and its blob files 4% more.

All three nodes were killed after 18 s of that load, with over 500 MiB of log each, and started again. Every group had a serving leader after 1.8 s, against 2.5 s before
these changes, in one run each. The files were in the page cache.

That test misled me. On separate machines, saturated and then cut off from power, the outside check saw every partition serve after 14.0 s and 19.6 s, against 10.2 s before. The limit is 15 s.
The mark could then lag by 32 MiB in each partition, and the fold from there read every task on the loop, one at a time, from a cold disk. I take that for the cause, but did not profile it.
Those reads now go to the read lane, and the lag is at most 4 MiB. A fleet of 6,000 effects a second writes that in about 8 s. A batched load reaches it in about one, and so saves a task two or three times.
With that bound an effect took 83 and 92 µs, against 106 and 94 with whole checkpoints, on a machine whose load varied from run to run.
A profile later showed another cause; see [back-half.md](back-half.md).

## Checks

The simulator finds six planted bugs in this and in [packed tasks](followers-keep-bytes.md) within 33 seeds each. A seventh, a packed task that changes under its save, was missed in 3,000 seeds:
simulated saves are too short. A test in package `tasks` holds that instead.

Seed 3852 then found a real one, which 3,600 fresh seeds had missed. A snapshot was known by its term and index, which used to fix its contents. A follower was cut off
in mid-pull, the leader closed its view, and later opened another at the same index, after a partial checkpoint. The follower installed the second view's tasks under the first one's mark,
met an entry that they showed already, and stopped. It could as well have installed half a task from each view. Now a page names its view and carries its mark's Config,
and a pull that meets another view starts again. Mending and backups already allowed for a store that changes between pages.
