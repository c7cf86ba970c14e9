# B9: a restart at a cluster's founding leaves it stuck

Status: fixed.

An independent tester (a model) killed the nodes when only one had stored the new cluster. No partition ever got a leader.

**Cause.** A founder was known by its process. After a restart it passed for a node that had lost its disk, and gave no vote.

**Fix.** A node outside any cluster stores its runs. If `Init` counted on an earlier one, it starts from the first state, as a disk that may be old. Its peers vouch for it as usual.

The first version made its batches before the remains of an earlier try had been dropped, and the simulator's seed 2012 panicked. They are now made on the state lane.

**Test.** `TestFoundersThatRestartBeforeTheyHearOfTheClusterStillFormIt`.

**Cost.** One write at each start outside a cluster. A copy of a disk from between that start and `init` now counts as an old disk, and not as an empty one.
