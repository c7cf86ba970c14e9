# Damage to the log

One log serves all of a node's groups, and any bad frame in it made the node discard everything. Three flipped bits on
three nodes could leave a partition with no copy, although every entry had two good ones. Raft needs more than the
entries, too: a replica that forgets a vote, or that it acknowledged an entry, can help to elect a leader without it.

So opening has to keep each good entry, know the index and term of each lost one, and know when it knows less than that.

## What is written twice

An entry already had a checksum of its own, seeded with its group, index and term. What was fragile was the records
around it. I weighed these on paper, and built only the last two.

| Option | Why not, or why |
| --- | --- |
| Positions in a second file | A second sync for every write. |
| Each frame repeats the records of the one before | A 4 KiB sector holds some twenty small frames, and would take both copies. It does nothing for a missing segment. |
| A page after the log's end that every write overwrites with all positions | It doubles a small write, and a torn write destroys it. |
| Records that can be found by scanning | A checksum on each record, and a payload could forge one. |
| **An outline after each frame** | The records again, without the entries. The two copies lie on either side of the entries, so one run of bad bytes that spares an entry also spares a copy of its record. It is in the same write. |
| **Summaries** | Every group's hard state and changes of term, in each segment's first frame and after every 32 times their own size. By Raft's log matching that gives every position, however much was lost before. |

A frame is laid out as in format 1, and an outline is just another block, so one reader opens both formats. Salts now derive
from the log's id, since a random one was lost with a segment's first frame. Format 1's segments have no outlines or summaries: a bad
frame there keeps what can be placed, and leaves the log unwitnessed.

Between a gap and the next summary, an entry is placed only if it has the term of the last known one. Others wait by position until a summary
places them. The commit index stands still meanwhile, or it could pass entries that the lost frames had replaced.

## The last frame

A bad last frame looks like a torn write. The witness tells them apart unless the machine has rebooted. A quiet node adds a
summary on a fresh page within half a second, so that leaves a power cut under load.

I first dropped such a frame, unless correcting single bits made it whole. Keeping it seemed worse: a power cut can tear
one entry on two nodes, no good copy exists, and a sound cluster would wait for an operator. That was wrong. In the simulator
a node dropped a last frame that had one bad entry and a good, committed one. It then told a peer, whose copy of the good one was damaged, that it had never had it,
and the peer cut it. Now the frame is kept, and its bad entries are marked as possibly torn. If any peer has them, they are fetched. If none has, they are
cut with no operator. If the outline is lost as well, the frame is dropped, and the replica does not testify until it has caught up.

## What it costs

`BenchmarkLog` past the retention, before and after, in turn. These are medians of 11 runs, on a machine with a load average near 30 of 32. Runs of
the same build differed by up to a factor of 3, so this shows only that there is no large loss. On a new log the medians were 2 to 12% higher than before.

| One sync carries | CPU µs, before | After | p50 µs, before | After |
| --- | --: | --: | --: | --: |
| 1 x 300 B | 127 | 102 | 242 | 246 |
| 16 x 1 KiB | 148 | 128 | 304 | 273 |
| 48 x 8 KiB | 864 | 892 | 993 | 971 |

On tmpfs, where a sync is free, the added work shows. Medians of six runs went from 3.2 to 3.3 µs, from 25 to 31, and from 365 to 391. That is at most 3% of the same write on the disk.

A write is still one `pwrite` and one sync. Opening a full log took 0.66 to 0.69 s with entries of 100 B, against 0.67 to 0.72.

## What the tests found

The tests flip every bit of a log of four small segments, zero every sector of three sizes, and cut, swap and remove each segment. Each time they
require exactly the old positions and hard states, no missing entry that was not touched, and a clean start after the repair. The model test
piles damage up over a dozen restarts. It found that a group which was dropped and made again within a lost segment came back without its first entries.
I planted seven bugs in recovery and compaction, and the tests caught all.

## Not done

A group that cannot apply an entry pins the segment that holds it, and all later ones. That was so before, but a partition with no good copy
now stays that way until an operator acts. Writing its entries forward as copies would free the log. ([Done later](bugs/J11-stuck-partition-pins-the-log.md).)
