# VC9: a start after an overload is slow

Status: open, with one cause fixed. A fix of the rest failed.

A model reviewer found it in the manual of 0.7.0: no service for 54 s after a power cut during an overload.
With three nodes and 200,000 callers on three cores, all partitions answered 30 s after the start.

**Cause.** Every call that waited for a leader was tried again in every tick, on the loop that had to replay the log first. That took over 40% of the loops' time in a profile.
The first guess was an unbounded replay. Checkpoints already hold that to about 4 MiB of each partition.

**Fix.** While a group awaits its leader, a tick tries only its 128 oldest calls. Two runs then took 14.4 and 12.0 s.

**What is left.** The script allows 14 s, the most that other power cuts have taken, and one of those two runs took longer. The replay reads each task that it meets from a cold disk, while the node also takes in the crowd's calls.

**A second attempt.** In profiles of the first 10 s, reading tasks took 42% of a node's CPU, and folding the log 9 to 13%. In one, the check of forwarded calls took 12%, and the last partition led 8 s after the first.
So I [spaced that check by the number of calls, and had no write judged until all of a shard's replicas had started](../../attempts/VC9-start-first.patch).

| Three cores of a busy host, for the nodes and the crowd | Seconds until all partitions answered |
| --- | --- |
| As it is. The first four runs were being profiled. | 13.4, 10.3, 6.7, 16.1, 13.9, 17.9, 30.0 |
| With both changes | 16.6, 19.9, 8.2, 12.2, 12.1 |

Two runs of five still missed the 14 s, against three of seven, so it was not kept. The run of 30 s is not traced. What is left to try is a leader that serves before it has read all its live tasks.

**Tests.** `TestATickTriesOnlyTheOldestCallsOfAGroupWithNoLeader`, and `test/finds/admitted/start_after_an_overload_is_slow.py`.
