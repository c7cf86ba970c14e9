# Committing without the leader's disk

## The problem

One node's disk stalled for 250 ms in every 2 s, and new work's p99 went from 10 to 305 ms. All 15 stalls reached callers in full, although both followers had the entries within a millisecond or two.
No detector moved a leader, since only 15 of 91,370 syncs were slow. Two things made a commit wait for its leader's disk:

- The replica held its followers' acknowledgements until its own sync, for the sake of the [rules for old disks](recovery-rules.md#the-peers-word).
- With asynchronous writes, the Raft library applies only entries that its storage has reported as stable.

## What was built

A leader tells the library that an append is stable as soon as it is staged, since the log shows staged entries anyway. The leader's acknowledgement of its own entries is a separate message,
and still waits for the sync. So the library counts only synced copies, and needs no change.

| Hazard | Rule |
| --- | --- |
| A checkpoint could put the state ahead of the log. A restart would take it for a snapshot, and empty the log. | A checkpoint is written only once the log has synced what it shows. |
| A disk that is slower than the load would let staged entries fill the memory. | Beyond 4 MiB in a group, acknowledgements are held again. |
| A restarted replica could miss a committed entry. | It asks its peers twice; see below. |
| A follower that does not yet know that it is a voter sets no floor for a restarted peer. | During a move, and with excused voters, acknowledgements are held. |
| Release 0.8.0 asks only once. | Below level 7, acknowledgements are held. A node on a disk from before that level heeds no report until it has the newer directory, and 0.8.0 then stops. |

A leader whose disk hangs for a second used to resign, which cost an election timeout. Its partitions now serve during the hang, so it tries one hand-over first.

## Why twice

Take leader A and followers B and C.

1. B acknowledges an entry, and comes back with an old disk. It asks C, which lacks the entry.
2. C gets the entry and acknowledges it. A counts both, and answers the client.
3. A's process dies before its sync. Its witness vouches for it, and it tells B that it has no such entry.
4. B has heard from everyone, and elects A. The write is lost.

A reports only after a sync. So by the time that B has A's report, A has either synced the entry or stopped counting acknowledgements of that term. Whatever it committed is then at C, and a second round finds it.
The search for a damaged entry had the same hole, and asks twice too. `TestAForgottenAcknowledgementOfAnEntryThatTheLeaderNeverSynced` loses the write in each case with one round.
A second round already came before a hold was owed, so that special case went. The round costs a restart one tick and one round trip.

## Options

| Option | Why not |
| --- | --- |
| Hand leaderships away from a disk that stutters | It takes several stalls to tell, and each is paid in full. A cloud's disks all stutter now and then, so leaders would never rest. |
| A second log on another disk, as in CockroachDB | It needs another disk. |
| Put the known starts on every acknowledgement, so that the leader hears of B's restart from C | It adds bytes to most messages, and misses a damaged entry, since a restart under the witness keeps its number. |

I first took the held acknowledgements for the whole cause. Without them the library commits, and still applies nothing until the sync.

## Checks

In 3,000 seeds of the simulator, 20,841 batches of entries were applied ahead of their leader's disk, and no seed failed. A planted leader that counts its own unsynced copy is caught by the first seed.

On real nodes at 2,000 effects a second, one node's file system was frozen for 0.6 s, in which it still answered about 400 commits. Then the power was cut, which dropped unsynced writes and witnesses:
first that node's, then another's, and then all three. Three runs had clean audits, no hold and no fenced attempt. With a disk that stalls, the [p99](sick-nodes.md#results) went from 305 ms to 17, which is the calm figure.
