# What every replica pays for an effect

## The problem

Batches on three nodes of 2 cores cost 58 µs an effect on a fairly quiet host, and 80 on a busy one, where a bare ledger took 6. Over a third of that is the back half, which all three replicas pay:
Raft's entries, the log, following, the cache of tasks, checkpoints and Pebble. The first profile showed that the loop was the limit. It was 87% busy, while the nodes used 4.3 of their 6 cores. Its profile was flat, and
mostly misses of the processor's cache. So I went after those first, and left the [store's layout](old-store.md#histories-in-segments-measured-and-not-chosen) alone.

Up to 20 other cores were busy throughout, and one build's rate varied by a third within minutes. So no change here has a gain in rate of its own. The gains are shares of one node's CPU in profiles of 8 s, or counts.
The front door was rebuilt meanwhile, which makes the later shares a little larger than they would have been.

With the new front door too, and in turn on a busy host, the nodes carried 65,900 and 71,900 effects/s at 71 and 68 µs. The build of an hour before carried 47,400 and 47,300 at 86 and 89 µs.
The bare ledger carried 674,000, so that is from 7% of it to 10%.

## Each change

| Change | What it gained |
| --- | --- |
| An open table in place of Go's map, and a follower decodes an entry once and warms it once | Following fell from 9.4% to 5.3%. |
| The lane [copies entries](direct-log.md#entries-are-copied-on-the-lane) into the frame | Staging fell from 1.6% to 0.4%. The lane gained as much. |
| Entries are encoded in one reused buffer | 11% of the garbage. Raft copies a proposal in any case. |
| Packed tasks lie in pages | With 200,000 live attempts, a mark took 62 ms of CPU for 71, and the heap 667 MB for 740. Some of that memory is from a new size of 2,560 bytes. |
| [Direct log writes](direct-log.md) | A fifth of a small sync. Nothing under batches. |
| Flushes rest three times as long as they work, while they come 2 s apart or more | Not measured. It is for a fleet's survivor, which has little over half a processor to spare. |

**The table.** A lookup in Go's map is three loads that wait for each other, and cannot be prefetched. The table's cell follows from the hash. I kept its secret seed, though requests already have a routing hash: clients can choose names
that collide in that one.

**Pages.** These had been [turned down](followers-keep-bytes.md#not-done), since one pending task would pin a page. But only its slot names a packed task, so it can be moved. I expected a third off the mark, and got an eighth.
The rest is the leader's tasks, whose blocks of history cannot move. My first version gave pages back at each checkpoint, and making them again was 14% of all garbage. Now a page must have been spare for 5 s, unless memory is short.

## What did not help

- **A longer lag of the mark.** With 12,000 tasks in flight, one lives for about 5 MB of its partition's log, so a bound of 4 MiB saves most tasks twice. The commit "Bound the mark's lag by the work of a restart, not by bytes alone"
  allowed 16 MiB, less 4 KiB for each finished task. I expected a third of the keys. The tables were a fifth smaller, saves on the loop fell by half a percent of the CPU, and Pebble's share stayed: its cost here is in bytes.
  A cold restart took 11.9 and 5.4 s, against 5.0 and 4.7, in turn on shared cores. The restart's limit matters more, so I took it out. The last table below was made with it.
- **Huge pages for all of the process,** the C allocator's included: 53,200 effects/s against 53,800. The heap has them already.
- **Two shards on two cores** gave 65,400 against 53,800 in one pair, and 53,700 against 53,200 in another. The host's load differed more than that.

## The restart after a power cut

On separate machines that had taken 13 to 22 s. I killed three overloaded nodes, dropped their files from the page cache, and started them. In the profile, 82% was the loop reading live tasks one at a time, in the order of
their names, which is random in the store. Now they are sorted as the store has them. The readers take them from the front and the loop from the back, so the loop never waits, and a load that must end at once still can.

| Until every group has a leader, on copies of the same folders | Before | After |
| --- | --- | --- |
| 20,000 live attempts, 350 MB of log | 7.8 s | 5.0 s |
| 60,000, and 580 MB, written with the longer lag | 12.3 s | 7.6 s |

This disk is fast. I did not repeat the run on separate machines. A task still takes three or four lookups, each through the filter of every table, and a start still reads all of the log.
Since the log now bypasses the page cache, a restart without a reboot reads it from the disk too.

## Two faults of memory

**A node doubled its memory, to 2.2 GiB.** `bench/stalls get-task` showed the same peak, 2,166 MiB, while Go's heap held 1,100. That is the whole *runway*: the pages that the governor touches ahead of a growing heap.
Touching is slow, so its next look came late, saw a large growth, and touched four times that. Meanwhile it could not lower the collector's percentage, so the goal reached 2.5 GB. It now touches two pieces at a look, and stops at the goal. The peak is 867 MiB.

**The same case passed `--memory 768MiB`,** at 789. Little was live: 60 to 80 MB after the collections that I saw. The heap's room for garbage was larger than its limit, so garbage filled that, and what lies outside Go's heap did not fit the margin. The room is now three quarters of it, and the peak 629.

With 200,000 live attempts a node's heap was allowed twice its 740 MB. It now gets five thirds, and the process peaked at 1,050 MiB. A collection takes 32 ms on two idle cores. Under batches it took 70 to 105 ms, since the collector gets a quarter of them.
With a third processor for the log's lane, and not pinned, it took 36 to 46. In a fleet of 30,000 tasks, tasks and their leases were about a quarter of the live objects. Connections and polls were much of the rest.

## What is left

One node's profile in the last 8 s of a run of 36 s, at 70,200 effects/s and 62 µs. The µs are for all three nodes.

| Part | Share at first | Now | µs | What could still go |
| --- | --- | --- | --- | --- |
| Following | 9.4% | 5.7% | 3.5 | Half is copying into cold buffers, and again as they grow. |
| A leader's lookups and warming | 8.6% | 6.9% | 4.3 | Over half is touching a folded state of 27 lines, of which few are used. |
| Saves and eviction, on the loop | 2.1% | 1.5% | 0.9 | |
| Encoding entries, and Raft | 1.7% | 3.3% | 2.0 | The library's copy of each proposal. |
| The log, staging included | 3.6% | 5.4% | 3.3 | Two copies and two checksums. Fewer, larger syncs. |
| Pebble's batch and memtable | 3.8% | 3.5% | 2.2 | Segments would save most of this, and half of the next. |
| Flushes, with parity and the kernel | 7.0% | 7.8% | 4.8 | |
| Compactions | 1.3% | 2.9% | 1.8 | It grows with the store. This run was longer. |
| The collector | 4.5% | 2.3% | 1.4 | Received frames, and blocks of history. |
| The scrub | | under 0.1% | | |
| All | 42% | 39% | 24 | |

A node wrote about 2,100 bytes for an effect, half of them log, and kept about 900. The payloads are 768.

In a trace of that build the loop was no longer the limit: it waited for 39% of the time, and keeping the data in memory gained only 12%. I did not find what it waits for. I made no run of two minutes, which needs over 30 GB, and none on 8 cores.
