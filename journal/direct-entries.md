# Entries that go past the Raft library

**A write's wait fell by a tenth, and a node's garbage by three tenths.** With 48 partitions they fell by a sixth and by almost half. **The goals of 20 ms after a loss, and of 12,000 effects a second within 50 ms, are missed.**
What is left of a round's fixed cost is mostly the kernel's, and the collector sets both of those p99s.

## The problem

An entry holds two or three writes, and the library made about 20 messages to carry it through three nodes. In a fleet's profile it took a tenth of the shard's time, and it made three tenths of a node's garbage.
That cost is paid for each partition with a write, so [more partitions made every write slower](partitions.md).

**The limit** for one entry is a copy into each log, an append and an acknowledgement for each follower, and a count of those. That is four messages, of which none needs new memory.

## The options

| Option | Verdict |
| --- | --- |
| A fork or a port of the library | No. Elections, conflicts and changes of members should stay in code that others test. |
| Several partitions in one group | Parting them later is a split, and it changes the stored format. |
| **Leave the library out while a group is steady, and show it the entries later** | Kept. No message or stored byte changes its form, so it needs no level. |

## How it works

**A follower** stores and acknowledges an append that comes from its known leader and begins at the very end of its log. Raft can only accept such an append.
Before the library gets any other message, it is given all those appends as one. So it never votes by a log that is shorter than the real one. Its request to store them is dropped.

**A leader** is steady if it has committed an entry of its term, its voters are settled, and it is not handing over. Each follower must either have been sent the whole log, or be paused by the library, as a dead one is.
It then sends each entry itself, and counts the acknowledgements. Before any other use of the library, at the next heartbeat at the latest, that is shown the entries and the last acknowledgements.
**The library must then reach the same commit index, or the node stops.** That check comes after the answers, so it would expose a mistake, and not prevent it.

The library copies what it is proposed. So it is proposed empty entries, and is told at once that they are stored. It then forgets them, and reads the real ones from the log.
An entry of over 16 KiB goes through the library. So do all entries while a follower has 64 unacknowledged, which leaves flow control to it.

Three things nearly went wrong in the design:

- If the storage's own responses ended the steady state, each would cause a replay whose response causes the next. They pass without one.
- A paused follower of five may hold entries that are not committed yet, and only the library would count it. Such a leader is not steady.
- The log could be compacted past the last entry that the library knows. A leader now pins its log there.

A test runs groups of one to five through 300 random orders of syncs, packets, losses, elections and hand-overs. It demands that every entry is handed out once, alike everywhere, and only after a majority has synced it.
The simulator's replicas use this path too, and its first seed catches each of two bugs that are planted in it.

## Method

Variants took turns every 250 ms within one run of the fleet, with trips cut short. A figure is the median of 9 to 38 turns without a collection. Differences under 5% mean nothing.
The *quiet* machine is an EPYC virtual machine of 32 cores, whose host withheld under a second. The *shared* one ran other work on other cores. One more run on each was too noisy to show anything. The build, with the variants that lost, is in 9d642388.

## Each change alone

Cells are before and after.

| Direct entries | A write's mean, ms | Its p99 | A node's garbage, MB/s | Its cores |
| --- | --- | --- | --- | --- |
| Quiet, calm | 2.66, 2.39 | 5.7, 5.2 | 43, 30 | 1.45, 1.43 |
| Quiet, a node down | 3.63, 3.26 | 8.3, 7.4 | 46, 34 | 1.56, 1.46 |
| Quiet, calm, 12,600 effects a second | 4.32, 4.12 | 9.6, 8.8 | 52, 43 | 1.66, 1.68 |
| Shared, calm | 2.38, 2.11 | 5.8, 4.9 | 51, 34 | 1.34, 1.28 |
| Shared, a node down | 2.52, 2.24 | 6.4, 5.2 | 52, 36 | 1.40, 1.35 |
| Shared, calm, 48 partitions | 2.76, 2.31 | 5.6, 4.8 | 58, 32 | 1.37, 1.34 |
| Shared, calm, 300 partitions | 2.91, 2.71 | 8.1, **8.8** | 74, 50 | 1.35, 1.32 |

The shard spends most of the saved time on more rounds. So 48 partitions now cost about what 12 did, though those are separate runs. With 300, a group has four entries between two heartbeats, and the heartbeats still go through the library.

**A shard counts as full while the collector marks,** so its rounds move apart. [An earlier trial](write-path.md#collections) had seen this gain, and was reverted with the rest of it. One survivor was made to collect in each turn:

| Before, after | Marks | The mark, ms | A write's mean in it | Its p99 |
| --- | --: | --- | --- | --- |
| Quiet | 16 | 60, 50 | 5.9, 5.9 | 13.7, 13.6 |
| Shared | 13 | 71, 58 | 6.6, 4.8 | 16.6, 11.8 |
| Shared | 32 | 56, 53 | 4.8, 4.4 | 11.2, 10.5 |

These small cuts were **not timed alone.** The shares are from profiles before them.

| Cut | Was |
| --- | --- |
| A sync looks at the witness by an open file, and not twice by name | 2% of the shard's time |
| A pass reads the kernel's ring, and not by a system call, to see whether the log's write has ended | Up to 1% |
| A round's lists are reused, and an append makes no closures | 3% of the garbage |

## Whole fleets

Three pairs ran side by side on the quiet machine, on one disk, with the loss at 64, 73 and 82 s. They differ only in direct entries. The build had its timeline and no compiler's profile, so **only the ratios count.**
The host withheld 48 s during the third pair. Every audit was clean, and nobody healthy was fenced.

| New work's wait, ms | Through the library | Direct |
| --- | --- | --- |
| Calm median | 9.1, 8.8, 12.0 | 8.2, 8.0, 10.9 |
| Calm p99 | 23.0, 18.2, 25.5 | 17.8, 14.4, 23.6 |
| Median after the loss | 13.9, 14.2, 18.3 | 12.3, 12.5, 15.9 |
| p99 after the loss | 47, 42, 74 | 37, **46**, 53 |
| The share of that slowest 1% that met a mark | 71, 42, 77% | 55, 62, 67% |
| CPU for an effect, µs | 685, 680, 689 | 672, 660, 677 |

One run of `bench/fleet.sh` at 12,600 carried 12,100 effects a second, with a median of 14 ms and **a p99 of 100**, and a clean audit. Between collections a write's p99 is 9 ms at that rate, so marks probably make the rest. I did not trace them.

Three nodes also lost their power and their unsynced writes once, and a cluster of 0.9.0 was rolled to this build under load. Both audits were clean.

## What lost

These are a write's mean ms, in calm and with a node down.

| Tried, with direct entries | Quiet | Quiet, again | Shared | A node's cores |
| --- | --- | --- | --- | --- |
| Nothing else | 2.39; 3.26 | 2.26; 2.84 | 2.11; 2.24 | |
| Rounds never wait for the log | 2.45; 3.47 | 2.24; 2.83 | 1.66; 1.83 | 0.1 to 0.15 more |
| They wait 0.3 ms in place of that | 2.32; 2.81 | 2.27; 2.78 | 1.75; 2.11 | The same |
| They wait for the log, but for half a sync's time at most | | 2.31; 2.75 | | The same |
| A round's packets leave before its sync begins | 2.46; 3.29 | | 2.17; 2.23 | |
| Answers go before acknowledgements | 2.30; 3.40 | | | |
| A call does not wake a shard that waits for its round | 2.27; 3.58 | | | |

**I had expected cheap entries to make the first row win.** It does on the shared machine, whose cores are faster. On the quiet one the shard then fills up with packets and syncs, and the longest run shows no gain.
In a mark it made writes a quarter slower, and marks set the p99.

At 12,600 effects a second, a write's 4.1 ms became 3.8 if a full shard kept its peers' sockets, 4.0 if clients' messages never gathered, and 4.3 with a gap of 1 ms at most. The lower quartiles show no gain, so none was kept.

In a mark, these added nothing that repeated: gathering clients' messages, and putting followers' work off. A gap of 2 ms shortened the mark by another sixth in one run, with the same waits.

## What was not built

| Idea | Why not |
| --- | --- |
| A leader sends to one follower at once, and to the other later | It would halve peers' packets in calm. But one survivor would have all the longest logs, and would win every election after a loss. |
| Reusing followers' frames, a tenth of the garbage | A fold may keep slices of its entry, and `facts` promises that they never change. |
| Reusing the leader's copy of an entry, 7% | It can wait in a peer's queue for seconds. If it were reused too soon, wrong bytes would leave with a good checksum. |
| Heartbeats that go past the library | They bring it up to date, and so bound what it has not checked. |

## What is left

This is one survivor's profile with kernel stacks, on the shared machine, with direct entries. Its disk was slow, so it made only 650 syncs a second.

| Work | % of the node's CPU | Paid for each |
| --- | --: | --- |
| Clients' sockets, TLS and decoding, on the second core | 39 | Message |
| Routing, judging and answering | 24 | Write |
| Sending to peers, and reading them | 8 | Packet |
| Starting the log's writes | 4 | Sync |
| The shard's naps | 2 | Pass |
| The replica, with the library's 1% | 5 | Entry |
| Following, and ticks | 3 | |
| Go's scheduler, mostly for the clients' reader | 6 | Wake-up |
| The control loop, lanes and the rest | 9 | |

A packet and the start of a sync each cost the shard about 50 µs there, most of it in the kernel. No function of ours takes 1%.

**The batched peak** has about 100 writes in an entry, so none of this touches it. In three pairs on the shared machine, 0.9.0 began 187, 175 and 160 thousand tasks in 8 s, and this build 166, 165 and 192.
Its shard is 85% busy, and two thirds of that is judging. So the fixes since 0.9.0 show no cost there, within that noise.
