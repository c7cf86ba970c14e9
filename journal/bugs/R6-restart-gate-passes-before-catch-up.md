# R6: The manual's gate for restarts passes before a node has caught up

Status: fixed.

An independent tester, a model, restarted nodes by the manual's loop. Its test passed 1.5 s after a start, while the node was behind in 280 of 300 partitions. The next stop took most of them down for up to 35 s.

A follower that was behind had no `waits_for`. It could not know: while it waits for its turn it is sent only heartbeats, whose commit index is cut down to what it has. So the leader now says in each
heartbeat whether the follower lacks what was applied half a second to a second ago. A replica waits for "a leader", or for "its log to catch up", until it has been told that it does not.
A leader of 0.2.0 never says so. Under it a follower goes by what it can see: a snapshot on its way, or appends that are far ahead.

The script shows it only by chance. `TestAFollowerThatIsBehindKeepsTheNextNodeRunning` forces it, by letting only heartbeats through.

My first version called a replica not whole whenever it knew no leader, and so failed a probe at every hand-over. A leader's word now counts for a second.

The cost: a follower that is always over a second behind keeps the gate shut.
