# FB1: a leader on a throttled disk keeps its partitions

Status: fixed.

An independent tester (a model) capped a leader's disk at 10 operations a second. It led for the whole fault, clients waited 40 s, and it counted elections that had not happened.

[Slow nodes](../slow-nodes.md#a-disk-that-is-throttled-hard) has the four causes and their fixes. `TestALeaderOnAThrottledDiskStepsDownAndStaysDown` and
`TestALeaderThatServesAgainInItsTermCountsNoElection` show them. They run in the simulator. It has not been tried again on a throttled volume.

**Cost.** A node that has been slow is given no leaderships for 5 s to 3 minutes.
