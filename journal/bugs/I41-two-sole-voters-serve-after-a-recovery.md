# I41: with one replica, two copies of a partition serve after a recovery

Status: fixed.

A developer (a model) found it in 5 of 1,000 simulated recoveries with `--replicas 1`, from copies that were taken amid drains and removals. It was not staged on real nodes.
One copy served, its hold was released, and then another replaced it. The writes in between were lost, though the partition was held again.

**Cause.** A sole voter needs no peer's word. A group that has moved, or moved and come back, is a sole voter on two disks. Only one that was listed as leaving waited, for a fixed 15 s, and it answered nobody meanwhile.

**Fix.** On a restored node, a sole voter stays open but does not campaign, until it has asked the other holders, its Config is the newest, and the directory agrees.
It waits 15 s for a silent holder. If another sole voter has already gone on, it is erased. This replaces the closing of such replicas.

**Cost.** A restored sole voter that the directory disagrees with now waits for the directory.

It left [I60](I60-away-voters-grant-before-they-hear.md) and [I61](I61-returning-nodes-erase-a-released-partition.md).

**Test.** `TestOfTwoSoleVotersOnlyOneServes` lost a write without the fix.
