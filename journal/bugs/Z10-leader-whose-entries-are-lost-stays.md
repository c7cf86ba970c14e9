# Z10: a leader whose large packets are lost keeps its partitions

Status: fixed.

A tester (a model) found it in 0.3.0, with a proxy that acts like a wrong MTU. That node's partitions served nothing for as long as the fault lasted, though the other two were well.

The fix for [slow links](S1-signs-of-life-wait-behind-data.md) caused it. Heartbeats have their own connection since then, so no follower campaigned. The leader only stopped serving, because
it could not tell this from followers whose disks hang, where an election helps nobody.

A follower now says in its answer to a heartbeat that it has nothing left to store. A leader that finds most voters so, lacking its entries, and no transfer getting on, steps
down after 4 s. It costs those 4 s, where 0.2.0 took half a second, and again whenever the node takes its place back, which it does ever more rarely. Followers of an
earlier release never say so, and their leader stays as before.

If only one link loses large packets, the leader keeps its majority and stays. That was staged on real nodes, with a read of 100 KB through the node at that link's end. Each JSON call there failed as `unavailable` after 2 s.
The Go SDK, given only that node's address, had its answer from another after 4 s, and the next ones at once. So nothing was changed.

Test: `TestALeaderWhoseEntriesAreLostMakesWayAndStaysAway` in `internal/rigs/sim`.
