# VC9: a start after an overload is slow

Status: open, with one cause fixed.

A model reviewer found it in the manual of 0.7.0: no service for 54 s after a power cut during an overload.
With three nodes and 200,000 callers on three cores, all partitions answered 30 s after the start.

**Cause.** Every call that waited for a leader was tried again in every tick, on the loop that had to replay the log first. That took over 40% of the loops' time in a profile.
The first guess was an unbounded replay. Checkpoints already hold that to about 4 MiB of each partition.

**Fix.** While a group awaits its leader, a tick tries only its 128 oldest calls. Two runs then took 14.4 and 12.0 s.

**What is left.** The script allows 14 s, the most that other power cuts have taken, and one of those two runs took longer. The replay reads each task that it meets from a cold disk, while the node also takes in the crowd's calls.

**Tests.** `TestATickTriesOnlyTheOldestCallsOfAGroupWithNoLeader`, and `test/finds/admitted/start_after_an_overload_is_slow.py`.
