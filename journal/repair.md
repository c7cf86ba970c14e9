# Mending damage from the other replicas

## The problem

One bad block made a node discard all its partitions. The snapshot that rebuilt it read a peer's whole state, met that peer's
unnoticed bad block, and the peer discarded too. Three flipped bits left partitions with no live copy, though every record had
two good ones. So mending must work when every replica is damaged and none can serve or give a snapshot.

## What is fetched

I reasoned through these and built only the last.

| Option | Verdict |
| --- | --- |
| A snapshot of the one partition | Needs a whole replica, and there may be none. |
| The records in the hole, as they are | Wrong. Replicas cut a history into chunks and summarize it at different places. |
| All records of each task that the hole touches, from one peer | Fails when a big task is damaged on every replica, in different places. |
| Pieces of those tasks' histories, from all replicas | Chosen. A history is the same bytes everywhere, and every other record follows from it. |

The replica's own store is the first source, so a lost summary or index needs no peer.

## Whose word counts

A peer's store is at another index. One option was to fold from the lower of the two. That needs entries that the replica may have
compacted or lost. Instead only a store whose mark is at least as high can say that a history has ended or that a task does not
exist. The lowest replica can then always be mended, moves on, and serves the others. Mended tasks may be ahead of the mark,
so the mark records how far, and up to there folding passes over facts that a task has. Anywhere else a wrong offset still stops
the replica.

I believed that this was complete. In 10,000 seeds with heavy damage, four hung: each replica had lost the last chunk of one task,
a different one on each since their marks differed. All bytes were there, but no store knew where the history ended. The log does: the
next entry that names a task has its offset.

Seed 76602849 showed that the log has more to give. One replica had lost the middle of a history. On the other the task had shrunk, and the tombstone was lost. The third was too far
behind to know the task. No store had either, but the first replica's log had the entry with the tombstone. So the committed entries after the mark are now a source of pieces too.

Entries of format 1 are commands, which cannot be passed over. A replica that meets one while it is ahead copies the whole
state instead. That needs one replica without holes, for the seconds after an upgrade.

## A damaged replica in Raft

With holes it stays in Raft. Otherwise a peer that lags could never get the entries that make it recent enough to help. It applies
changes of members and nothing else, and is opened again once whole, so there is no second way to start a replica.

With a lost entry beyond its mark it stays out. That entry may be a change of members, and the library reads such entries in
order to campaign. Fetching needs no Raft, and takes one round trip.

## A lost entry that nobody else has

It may never have been committed, and must not block the group. It is dropped if a peer's log ends in a later term without it, or
if every other voter lacks it. A majority's word is not enough, since the silent voter may be a leader that counts on this copy.

- A peer that has lost data cannot testify. The entry is dropped only if such peers and this replica are a minority.
- A peer that has only rebooted can, though its disk might be old. Otherwise a power cut and one bad entry would need an operator.
  That is the existing limit of one disk going back in time at once.
- The simulator found a committed entry dropped: a peer had taken its own garbled last frame for a torn one, and testified. The log
  now keeps such a frame.
- That made torn writes show as lost entries, and a torn write beside a wiped disk then blocked its group. An entry that may be
  torn is now dropped whatever the peers have lost.

One case cannot be decided, and waits for `vouch`: an entry's only copy is damaged, and a power cut has also left one of the
other two replicas unable to say what its last write was. The simulator's operator vouches in that case alone.

Both that case and the torn write beside a wiped disk later became a drop with a hold: see [J5](bugs/J5-partition-waits-on-an-undecidable-entry.md) and
[J7](bugs/J7-torn-entry-dropped-beside-a-lost-disk.md).

## Moves

Nothing was added. A replica is erased only after a serving leader has settled the move. That leader has no holes, and the newcomer's
snapshot was read whole, so the last good copy of a record is never among those erased. Only damage that comes after that snapshot, to
the same record on every remaining replica, could change that.

## Speed

Three nodes on one shared 32-core machine, 150,000 tasks of 1 KB in three partitions, one run each. The time is from the node's
start until status showed every replica whole.

| Lost on one node | Holes | Time |
| --- | --- | --- |
| A blob file of 30 MB, one hole for each request | 29,163 | not done after 90 s |
| The same, 512 holes for each request | 29,255 | 2.7 s |
| A table that spans every key | 3 | 5.3 s |

## A directory that stayed leaderless once

One run of `TestDamageToStateAndLogOnAllNodesLosesNothing`, at a load of 150, left the directory with no leader for 90 s. Its logs were not kept, and the cause is not known. I guessed that
a zeroed sector had taken the idle directory's last entry or its term. A scenario that does so on all three nodes passed 400 takes, and the real test passed 15 more times.
