# O12: one cut link stops the repair of other partitions

Status: fixed.

An independent tester (a model) found it while trying to break the fix of [N2](N2-stuck-moves-stop-all-repair.md). Three groups could not reach the node that was to join them. Their moves kept all its places, so the
partitions of a second dead node stayed on two replicas.

**Cause.** Those groups served, so they did not count as stalled. Their leader's report was dropped, since the directory's leader still heard that node.

**Fix.** The report names its group, whose move then takes no place. If the group has a lost or draining member, the move also goes to another node. One that only evens the load waits, since it would be planned again at once.

**Cost.** Such a repair may put two replicas in one rack until the link is mended. Leaders before 0.5.0 name no group.

**Test.** `TestACutLinkKeepsNoGroupFromRepair`.
