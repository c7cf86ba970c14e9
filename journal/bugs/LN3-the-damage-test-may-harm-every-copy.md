# LN3: the test of damage may harm every copy of a task

Status: fixed. The cause is inferred.

`TestDamageToStateAndLogOnAllNodesLosesNothing` failed once on a busy host. All three replicas of partition 6 lacked one entry, and waited for a good copy, as they must.

**Cause.** The test zeroes the sector in which `recent-12` begins on the first node. That also harms the end of the task before it. Normally that is `recent-11`, whose good copy is on another node.
But a node that lags may write two partitions' entries in either order. If `recent-10` comes before `recent-12`, its only good copy goes, and `recent-10` is in partition 6.
With the first node paused for 100 ms, 1 run in 30 had its tasks in another order. The failure itself was not reproduced, and its folders were not kept.

**Fix.** Tasks that are added one at a time now reach every replica before the next begins. The harm, the limits and the judges are the same.
Before it starts the nodes, the test checks that each task still has a good copy. So a second failure will show whether the test or the nodes are at fault.
