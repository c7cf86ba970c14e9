# A log of facts

## The problem

The log held commands, and every replica judged them again. With one node whose build granted a claim that the other two
refused, an acknowledged commit vanished and its slot was granted a second time, with no warning. One call of a new operation
put both old nodes in a crash loop. Any release that changes a ruling would have done this, and the next ones all do.

## The design

The ledger already turned each command into facts, and folded those. So an entry is now just the bytes that some tasks' histories gain,
each with its offset. A follower appends them and folds. A wrong offset stops that replica and no other: a leader's bug would
otherwise take down every node at once. An offset of 0 tells a follower that the task is new, which replaced the hints that format 1 had for that.

A tombstone travels as its record, in place of facts. Backups and repair use the same `Export` and `Follow`.

## Running ahead

The leader must judge before it proposes, and cannot wait for one entry to commit before it judges the next: a hot task would get
one write for each round trip. So its memory runs ahead of the commit, and each way out of that memory has a rule.

| What leaves | Waits for |
| --- | --- |
| An answer, or a refusal | Its entry. A batch of refusals is an entry with no facts. |
| A read | The last entry judged, but only if its task has uncommitted facts. |
| A lease or a chore | Its entry: the observer's events are kept and replayed at the commit. A claim that is moving is not offered. |
| The list of waiting claims | The index runs ahead with the tasks, and the answer waits. |
| A checkpoint | It is built at once and written when the last entry that it saw commits. |

A busy leader always has entries out, so a checkpoint cannot wait for a quiet moment. Saving only the committed prefix of each task
would do for small tasks, but a big task's summary is of its state now. That left the held batch.

## Going back

I considered three ways to drop what a deposed leader judged, and built the last. The first two were not measured.

- Undo records for each fact. Every new kind of fact would need its inverse, which is the kind of second copy that this change removes.
- Reload every live task at each loss of leadership. That is paid at every hand-over, though a hand-over nearly always commits all its entries.
- Keep the proposals after stepping down, and do nothing if they commit. Only when an entry of another term turns up in their place are the
  tasks that differ from the store dropped, and the log folded again from the last checkpoint. That is a second or two of one partition's writes.

A task cannot be loaded while a checkpoint is landing: it could read the old summary and the new archive. So the replica goes on in Raft with a
*stale* machine until the write ends. A planted bug without that wait took 3,289 seeds to show.

## The level

A node that knows a higher level than the cluster's tells the directory's leader twice a second, which keeps that only in memory, for 1.5 s.
A stored announcement would outlive a rollback. Each entry and each stored state carry their level too, since a node's copy of the
directory can be behind its partitions. The directory logs differences, and copies fields without naming them, so none can be forgotten.

Every member must have spoken since the last one began to. So a node that went down before the last upgrade keeps the level where it is.

## Format 2

- Keys start with the routing hash, so a split is a range of keys.
- A token ends in 30 bits of that hash. A token then leads to its task with no index and no extra write. 70 random bits are left for the claims of
  one task: a collision among a million of them has a chance of 4 in 10^10. Tokens of format 1 need their task named.
- Payloads still lie in the facts. Keeping them apart needs only a new kind of fact, behind a level, and no migration.

## What went wrong

- **A deadlock** (1 seed in about 1,000). A leader may offer a snapshot only from a checkpoint that shows the group's members. Its checkpoint was waiting
  for a commit, and the commit for two followers who needed that snapshot. A leader that cannot serve now rewinds, and checkpoints without its proposals.
- I first proposed a closing task's next upkeep when judging. One pass then did 32 entries of 128 effects each. An old scenario caught it.
- A follower finds a fact's step by reading the attempt's first fact, which in a big task has left memory. Big tasks now index their live steps.
- I expected followers that only fold to make a node clearly cheaper. CPU for an effect moved by a few percent at most: judging was a small part of it.
  [facts-speed.md](facts-speed.md) has the runs.
