# S4: slow disks keep losing their leaders

Status: fixed.

An independent tester (a model) made every sync 400 ms longer. An idle cluster lost its leaders 28 to 54 times in 50 s.

**Cause.** An election had 200 to 400 ms, whatever a sync took. That was mended before this work, by deadlines that follow the disk
(`TestOneElectionReplacesALeaderWhenAllDisksAreSlow`), and the script already passed. But with syncs of 1.2 s it still did not settle in 80 s. Four causes were left.

- Under load, a preferred leader with a slow disk campaigned after the hand-over had been given up. It unseated the leader, lost, and asked again.
- The deadlines followed the mean write of the last second, which on an idle node is 0.
- A leader that had handed over saw its successor's new term before its request for a vote. It took that for a replica that had lost data, and campaigned at once.
- If all disks took over 1 s at once, every leader resigned in favour of nodes that were as slow.

**Fix.** Nothing is handed back to a node whose writes take over 175 ms, or behind a transfer. A write counts as hung only if it takes three times as long as the peers'.
Deadlines also follow the last write, however old. A leader that has handed over gives the election its time. With syncs of 1.2 s the cluster was then steady after 31 s, in one run.

**Tests.** `TestSlowDisksKeepTheLeaderThatTheyHave`, `TestAnIdleClusterOnSlowDisksFindsItsLeadersAndKeepsThem` and `TestALeaderKeepsItsPlaceIfAllDisksStallAtOnce`.

**Wrong guesses.** I took the passing script for proof, though its preferred leaders had simply won at the start. I first compared with the fastest peer. A commit without this node needs both others, so it is now the median.

**Cost.** Leaderships stay uneven while all disks are that slow. If all hang at once, `disk_stalled` shows after 9 s and not 1 s.
