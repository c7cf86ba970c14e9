# K100: a restart keeps machines that were removed from founding another cluster

Status: fixed.

A tester (a model) found it while trying to break the fix of [I60](I60-away-voters-grant-before-they-hear.md), which caused it. Three machines were removed and emptied. After a node of their old cluster restarted, they refused `init`.

**Cause.** A restarted node pings removed members too. An empty node took the ping for a call from its own cluster.

**Fix.** An envelope says that it is for a removed member, and an empty node ignores it. The first form passed the simulator and failed on real nodes, since the transport copies an envelope's header field by field. An empty node of 0.5.0 does not, and must be restarted.

**Test.** `TestARestartLeavesAloneAnEmptyNodeAtARemovedMembersAddress`.
