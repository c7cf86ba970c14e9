# I9: restored replicas wait for a removed node

Status: fixed.

An independent tester (a model) saw it in a random run. Copies from before a node's removal were put back, beside a directory from after it. Their replicas waited for that node's word until an operator vouched.

**Cause.** The node was a voter in their committed membership, and no member heeds a removed node. It is not [N3](N3-rebooted-leader-waits-for-a-removed-node.md), whose membership was never committed.

**Fix.** As for [I7](I7-restored-nodes-wait-for-each-other.md), `--restored` counts as a `vouch` once all the other voters have answered. The partition is held.

**Test.** `TestRestoredReplicasDoNotWaitForANodeThatWasRemovedSince`.
