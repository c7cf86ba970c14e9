# B1: a backup joins two histories after disks are put back

Status: fixed.

An independent tester, a model, found it. Disks were put back with `--restored`, a worker retried `Begin` during the hold, and the next `backup` to the old folder exited with 0. It had
appended the new history's facts to the lost one's. `restore --check` said "whole", and `restore` failed with "records are corrupt".

## Cause

A backup took one entry's index, term and checksum as proof of a common past. Disks that are put back use indexes and terms again, and all entries without facts were the
same bytes. The check read only the files' checksums, and never the facts.

## Fix

Each leader draws a random stamp for its term. From level 2 it is in every entry, and it is in every answer to a backup. A backup goes on from the log in two cases only:

- The answer has the same stamp as the last one. A leader loses nothing within its term.
- The entry that was copied last is still there, has a stamp, and has the same checksum.

Otherwise it compares every task, as it always did when the log was gone. A scan now reads the log after each page, and keeps the page only if the same leader gave
both. So all that it has copied lies before an entry that the next leader can be asked for. The check folds each history, as the node that restores it will.

The manifest is unchanged, so folders of the second release go on. The first run on one compares all tasks.

## What was weighed

- Resting on the last entry that has facts needs no change of format. But a fact's time counts from its task's birth. A job that runs again can log the same `Finish`, to the byte.
- A random identity for each history, drawn at a hold, misses disks that are put back with no hold.
- Skipping a random number of terms at a start misses a leader whose own disk was sound.

## Tests

`TestEntriesWithoutFactsDoNotPassForTheSameHistory` in test/backup puts a lone node's disk back with no flag and no witness, so its terms repeat every time.
The tester's script no longer meets the same term, since `--restored` now skips far ahead. It was right in three trials with equal terms before that. `TestACheckReadsEachHistoryAsARestoreWould` covers the check, and
`TestAScanKeepsNoPageOfALeaderThatHasGone` a failover in a scan.

## Cost

An entry is 9 bytes longer. A scan makes one more request for each page, and a check folds what it reads, up to 16 MiB of each history. A quiet partition with an emptied log is
compared in full at each run, and after each election. So is every partition at level 1. Nodes of the second release have no stamps: a backup compares their tasks when it starts, and
`--follow` then trusts their logs as before. A folder that was already joined cannot be mended, and the check notices it only if its facts make no sense.
