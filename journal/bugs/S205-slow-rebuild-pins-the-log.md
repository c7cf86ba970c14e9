# S205: a slow rebuild grows the leader's log without bound

A model tester found it on real nodes. A node was rebuilt over a link that was slower than the writes. The leader's log reached 1,431 MiB, and went on growing.

**Cause.** A snapshot on offer pinned the log, whatever its size. All groups share that log.

**Fix.** A view is closed once its group has logged over 768 MiB since, and more than the follower has pulled. That follower could not have caught up. A fixed limit alone would keep a large partition from ever being rebuilt. The entries of a group with an open view are also carried to the end of the log, as a damaged group's are, so that the other groups' are freed.

**Test.** `TestAViewThatTheLogOutrunsPinsItNoLonger`.

**What is left.** Carrying begins at 2 GiB. So with many busy partitions, a slow rebuild can take the log past the usual 1 GiB.
